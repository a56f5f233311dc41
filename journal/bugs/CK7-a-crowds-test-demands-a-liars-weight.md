# CK7: a crowd's test demands a weight for a liar that has none with no fault

**Found** by a full run of the live tests. `test_promises_hold_while_a_crowds_leader_and_fronts_fail` then failed in 5 runs of 9.

**Cause.** It demands that every vehicle has a weight in the last 2 s. Each time that it was printed, the one without was v110, a scripted liar. In a `replay` with no fault, v110 has no weight from 13 s to the end, with 75a7cb21's program too. So the test passes only if a fault disturbs that liar's run.

**Fix.** The test was wrong. It now excuses a scripted liar that also ends with no weight in a replay of the same recording, and at most one. Every other vehicle is asked the same as before.

**Left.** That liar has no flag 3 s after it lost its weight, which is one of the late catches of the known issues.
