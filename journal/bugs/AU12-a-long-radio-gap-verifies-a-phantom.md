# AU12: after a long radio gap, three colluders' phantom is verified

Found by a tester of 0.7.0.

**How it shows.** The radios of five honest witnesses fail, and others go on listing their cars. After 12 s, three colluders invent a car among them. It is verified in unmarked scenes. If they begin after 1.5 s, it is not.

**Cause, as read.** Silent witnesses count as missing for 10 s, and are then taken to have parked. Five that did park at one instant would give the same reports.

**Not fixed.**

**Test.** `test_a_long_outage_of_most_witnesses_radios_verifies_no_phantom` in tests/live/test_open_long_silences.py, which is expected to fail. Its control passes.
