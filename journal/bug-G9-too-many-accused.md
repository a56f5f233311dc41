# G9: too many honest vehicles are accused

Found by a review of 0.4.0's figures and code.

**How it showed.** [Detection](../docs/detection.md) has the figures.

**Cause.** Honest runs of errors overlap with lies in length and strength. [Trees over runs](trees-over-runs.md) has what was tried.

**Fix.** Still open. The rates hardly moved. [Evidence across runs](evidence-across-runs.md) has the attempts.

**Test.** `test_under_two_in_a_hundred_honest_vehicles_are_accused` in `tests/live/test_open_rates.py`, expected to fail.

**On other seeds.** With every fix merged, `--seed 9700000` (80 drives a cell) accuses 37, 37, 41 and 42 on the simulator, validation, flatland and raycast. 0.4.0 accuses about as many on the first
and last, and 26 on flatland. So the gain on the tuning seeds did not carry over. [L10](bug-L10-real-people-taken-for-phantoms.md) has what was traced.
