# UP2: an enrolment that is repeated after a restore skips the probation

Found by a tester of 0.8.0.

**Promise.** After a restore every vehicle is on probation (docs/backup.md), and must earn its weight again (promise 2).

**How it showed.** A vehicle is enrolled after the backup, and is flagged. The nodes and the directory are lost. After the `restore`, the operator repeats the enrolment, as step 5 of the runbook says. The liar then has weight at once, and for the first seconds it is the only vehicle that has any. If the enrolment is not repeated, it is on probation like the others. The flag is lost either way.

**Cause, from reading.** `note_home_epochs` in `src/tools/admin/publication.cpp` takes a vehicle that the cluster file and the directory do not list for one that has never had a key. After a restore they may only have forgotten it. docs/architecture.md does say that one which `enrol` has listed since the loss is spared, but the rule was meant for newcomers.

**Not fixed.**

**Test.** `test_a_vehicle_that_drove_before_a_restore_is_on_probation_though_enrolled_again` in `tests/live/test_open_restores_and_lists.py`, expected to fail.
