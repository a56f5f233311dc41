# QR5: a liar that switches off in its lie is not held

Found by a tester of 0.7.0.

**How it shows.** A vehicle invents a person, is flagged, and falls silent in the middle of the lie. Its flag stays open, so `flags list --held` lacks it. It is held only if the vehicle reports again.

**Cause, as read.** `hold_flags_by_rule` in judge/flags.cpp runs only when one of the vehicle's reports is judged.

**Not fixed.**

**Test.** `test_the_flag_of_a_liar_that_switches_off_in_its_lie_is_held` in tests/live/test_open_long_silences.py, which is expected to fail. Its control passes.
