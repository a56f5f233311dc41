# U18: a radio with jitter takes honest vehicles' weight

Found by a tester of 0.4.0.

**How it showed.** With reports that overtake each other, trust was `null` for most of the time, and plain liars went free.

**Cause, from reading.** Admission allows one overtaken report a second, and then takes the weight of those in order too.

**Fix.** None yet.

**Test.** `test_a_radio_with_jitter` in `tests/live/test_open_honest.py`, expected to fail.
