# G11: lies told in pieces go free

Found by a review of 0.4.0's figures and code.

**How it showed.** Hiding once a second, hiding on and off, and the adversary's open recipes were never caught.

**Cause, from reading.** One truthful report ends a run (G18), and the two accounts for pieces grow too slowly.

**Fix.** None yet.

**Test.** `test_a_truck_that_is_hidden_once_a_second` and `test_the_adversarys_open_recipes` in `tests/live/test_open_rates.py`, expected to fail.
