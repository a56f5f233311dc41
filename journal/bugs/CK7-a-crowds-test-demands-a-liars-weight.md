# CK7: a crowd's test demands a weight for a liar that has none with no fault

**Found** by a full run of the live tests. `test_promises_hold_while_a_crowds_leader_and_fronts_fail` then failed in 5 runs of 9.

**Cause.** It demands that every vehicle has a weight in the last 2 s. Each time that it was printed, the one without was v110, a scripted liar. In a `replay` with no fault, v110 has no weight from 13 s to the end, with 75a7cb21's program too. So the test passes only if a fault disturbs that liar's run.

**Fix.** The test was wrong. It now excuses a scripted liar that also ends with no weight in a replay of the same recording. A second reader found the old test wrong, and asked for two more checks, which it has: only v110 may be excused, and it too must have a weight after the faults.

That liar's flag was late, which was CK8. With that mended, the test again demands a weight for all.
