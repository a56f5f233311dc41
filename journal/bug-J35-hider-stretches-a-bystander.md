# J35: a hider that stretches a bystander is never caught

Found by a tester of 0.4.0.

**How it showed.** It hid a pedestrian, and listed another, 4 m away, as 8 m long.

**Cause, from reading.** `excuse_groups` excuses the miss, and a pedestrian's size is never judged.

**Fix.** None yet.

**Test.** `test_a_hider_that_stretches_a_bystander` in `tests/live/test_open_excuses.py`, expected to fail.
