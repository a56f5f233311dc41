# OJ3: a flag that only `dossier` showed is lost with no alarm

Found by a tester of the fixes. [OH1](OH1-a-liar-has-weight-under-the-alarm.md) mentions it, and its fix leaves it out. It is no regression.

**Promise.** Lost commits raise an alarm "if any other node, or an administrator's tool, knew of them" (docs/promises.md).

**How it showed.** One of three nodes is down while a liar is flagged, and its dossier is parked. `dossier` shows the open flag. The other two nodes die, and the operator vouches for the first.
That exits with 0, `status` has no alarm, and the liar has a trust of 0.9 and no flag.

**Control.** If `flags list` was run as well, the alarm is raised.

**Cause.** `dossier` gets only the home's receipt, whose `flags_by` moves for the home's own records of flags. It becomes a doubt, which no other region's loss bears out.

**Test.** `test_a_flag_that_only_its_dossier_showed_is_not_lost_in_silence`, in `tests/live/test_open_repairs_of_repairs.py`.

**Open.** No fix was tried. A home's `flags_by` would have to move when it stores a dossier that has a new flag, which its replica can't see today.
