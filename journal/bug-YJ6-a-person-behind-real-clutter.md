# YJ6: a vehicle is flagged when a person walks behind real clutter that it lists

Found by an independent tester, with `replay`.

**The promise.** Benign false flags stay below 2%.

**How it showed.** A booth of 1.5 by 1.2 by 1.9 m stands 6 m from an honest vehicle, which lists it with no class. The three others list no clutter, as no make is bound to. A person walks behind
the booth at 1.3 m/s, and the honest vehicle is flagged as a hider. 0.4.0 accuses nobody, and nor does this code if all list the booth.

**Cause.** The fix of J33, whose journal names this cost. Two token votes take the booth's shadow away, though they come from vehicles that have never listed any clutter.

**Fix.** None yet.

**Test.** `test_a_person_walks_behind_a_booth_that_one_vehicle_lists` in `tests/live/test_open_judge_regressions.py`, expected to fail.
