# JE2: a real train is refuted by those that list its near end

Found by a tester of JA15's fix. It is a regression: the program from before that fix passes.

**Promise.** No real object is refuted, and an honest vehicle keeps its weight.

**How it showed.** One car lists all of a train of 100 to 140 m. Four list the 36 to 55 m of it that is in their range. It is refuted, and the first car flagged within 3 s. Three live nodes also refute and flag.

**Control.** With a train of 60 m, neither happens.

**Cause,** from reading the code. `match_bodies` cuts a lone train to its nearest stretch, and a witness votes against that although it lists a box on the same ground.

**Fix.** The fix of [JA15](JA15-a-long-phantom-is-never-looked-for.md) is undone.

**Test.** `test_a_train_that_others_list_in_part_is_not_refuted` in tests/live/test_open_trains_and_screens.py.
