# G11: lies told in pieces go free

Found by a review of 0.4.0's figures and code.

**How it showed.** Hiding once a second, hiding on and off, and the adversary's open recipes were never caught.

**Cause.** One truthful report ends a run (G18), and the two accounts for pieces grow too slowly.

**Fix.** In part. A pair's Beta keeps each run's evidence (G18). Five of the eight recipes are caught, and so is every rhythm of hiding a truck that we tried with exact sensors.
With the simulator's sensors, hiding once a second still goes free: catching a quarter of those liars nearly doubled its false flags. [Evidence across runs](../evidence-across-runs.md) has the numbers.

Three recipes stay open. A phantom rider's witnesses have only 3 nats each. A phantom that hops twice a second is no older than an honest ghost. A truck that was never listed is half hidden.

**Test.** `test_a_truck_that_is_hidden_once_a_second` in `tests/live/test_clear_views.py`, and the adversary's quick set. The two tests of G11 in `tests/live/test_open_rates.py` are expected to fail.
