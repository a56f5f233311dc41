# OC1: a viewer's old cluster file takes a fleet off its trial

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** Vehicles on trial have no weight (docs/runbook.md), and enrolling again changes a make (docs/deploying.md). It is a variant of OA1.

**How it showed.** A fleet is rekeyed after the backup, and the cluster is restored without that file. The fleet is then enrolled with a new make, which is on trial. A viewer runs `status`.
The fleet has its old make again, and verifies objects. The `audit` still ends with the new make. It showed in every run, of three.

In one run, a group that `gateways add` gave after the restore was undone too. Every `rekey`, of any vehicle, then failed in `require_whole_fleets`.

**Control.** Without the viewer's `status`, nothing is verified.

**Cause.** `take_sole_keys` in `cluster/revocations.cpp` copies the lost file's whole enrolment. It compares only revoking acts, so a later `enrol` does not outrank that.

**Fix.** A merged rekeying brings its key and enrolment, but `take_enrolments` leaves what the ruling file has set since: the make, station and thinning of a later `enrol`, and a group that it changed.
A vehicle of a fleet's gateway keeps that gateway's group. The first attempt let a first enrolment after the restore win in every field, and so dropped the rekeying's group. Its blanks now change nothing.
`Restoring.ALostRekeying...` and `ActsSurvive.AndSoDoTheRepairsThatFollowARestore` failed without it.

**Test.** `test_a_viewers_old_file_takes_no_fleet_off_its_trial` in `tests/live/test_acts_after_a_restore.py`.
