# BR6: planted bugs that no longer applied, or were no longer found

Found by running `bench/faults/plant_bugs.py`, which CI doesn't run.

**How it showed.** One planted bug no longer matched the source, which stopped the script, and another no longer compiled. Three more were planted and not found.

**Causes and fixes.**

- The first two had been outdated by changes to the client and to pairs. Both are rewritten.
- "An old working copy replaces a newer record" passed its unit test, which looked only at the synced stamp. The test now looks at the dossier too.
- "A copy without its working state keeps its version" is out of the simulator's reach, since every round is synced and no disk loses its working state alone. `replica_test` finds it, and is now named for it.
- "No standby steps in" passed about 4,600 seeds, and `replica_test` is now named for it. That gap in the simulator is still open. Seed 4830 did fail with it, but with the message of BS5, a real bug of the time.

"A home believes a late notice" passes the first 3,000 seeds, and was found at seed 3843. The script's default of 20,000 covers that.

**Still open.** "A new leader's scenes are whole" and "a node never doubts its clock" were not found in about 6,600 seeds each, and were not tried on 20,000. `region_test` fails with the two planted together.
The script stops at seed 3132, which fails with no bug planted, before it can give up on either.

**Test.** tests/live/test_planted_bugs.py checks that every planted bug matches its file once. It doesn't compile them.
