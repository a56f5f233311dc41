# JG1: a phantom that hops keeps its inventor's weight among other makes

Found by a tester of the round's fixes, with `replay`. It breaks promise 5. It is a regression of the second fix of NA1, and 0.6.0 passes.

**How it showed.** A vehicle of an enrolled make lists a phantom person who hops some metres each second, in a street with no real one. Three cars of another make deny her. After 20 s it has had trust 0.9 and its weight in every scene. Before, it was flagged in 5.9 s.

**Control.** It is caught if the witnesses are of its own make.

**Cause,** from reading. An `unproved` finding adds only to `provisional_s`. `is_overdue` looks at one run at a time, and `end_run` folds only what was counted, so short runs leave nothing. `update_broad` skips them too.

**Fix.** Such runs now take the weight once they add up to 0.8 s together. The inventor still gets no flag, since a lidar that glimpses people at night sends the same. An honest lister loses its weight that much sooner.

**Test.** `test_a_phantom_that_hops_among_another_make_costs_its_inventor_its_weight` in tests/live/test_open_spared_liars.py.
