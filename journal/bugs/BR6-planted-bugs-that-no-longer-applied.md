# BR6: planted bugs that no longer applied, or were no longer found

Found by running `bench/faults/plant_bugs.py`, which CI doesn't run.

**How it showed.** One planted bug no longer matched the source, which stopped the script, and another no longer compiled. Three more were planted and not found.

**Causes and fixes.**

- The first two had been outdated by changes to the client and to pairs. Both are rewritten.
- "An old working copy replaces a newer record" passed its unit test, which looked only at the synced stamp. The test now looks at the dossier too.
- "A copy without its working state keeps its version" is out of the simulator's reach, since every round is synced and no disk loses its working state alone. `replica_test` finds it, and is now named for it.

"A home believes a late notice" passes the first 3,000 seeds, and was found at seed 3843. The script's default of 20,000 covers that.

**Three that no seed found,** in 4,600 to 6,600 seeds. Each took out one of two guards, and the other hid it.

| planted bug | what hid it | now |
| --- | --- | --- |
| No standby steps in | A commit that is 55 ms overdue asks every member, so the bug only slows each commit | A new story takes one node away, and demands quick commits a second later. Seed 4 finds it |
| A new leader's scenes are whole | A new leader also marks its scenes for any member that it has not heard yet, and for its neighbours | The referee demands the promised 250 ms of marks, and a new story has one region. The bug now takes out the mark that both of the leader's guards set, and seed 59 finds it |
| A node never doubts its clock | A request that disagrees with an unconfirmed clock gets a stale answer anyway | The bug now takes out both, and seed 35 finds it |

The last two are also kept in their old forms, which the simulator still doesn't find and `region_test` does. No test found the old form of the last, so `GuessedAges.AnswersAreStaleForAsLongAsTheClockIsInDoubt` is new.
The referee now also dates a vehicle's scene by when it was sent, where it allowed one that was dated 150 ms early. The new stories take five in a hundred seeds from the storms, and `ctest` runs 200 more seeds.

A story of clocks that restart as slow as the uplink, by 80 to 140 ms, was tried for the last bug. It told nothing, since no round trip can show that error, and the promise allows for the radio's delay.

**Test.** tests/live/test_planted_bugs.py checks that every planted bug matches its file once. It doesn't compile them.
