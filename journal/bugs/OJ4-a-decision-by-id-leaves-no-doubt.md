# OJ4: a liar that was confirmed by its id has full weight under the alarm

Found by a tester of the fixes. It is what the fix of [OH1](OH1-a-liar-has-weight-under-the-alarm.md) leaves out, and no regression.

**Promise.** Under the alarm, "the vehicles concerned have no weight until you act", and any other region whose vouch has just lost commits has the alarm too (docs/runbook.md).

**How it showed.** As in OH1, but the last command before the nodes die is `flags confirm hider-1`. The vouch raises the alarm in r0 alone, and the liar has a trust of 0.9 and no flag there.
OH1's test lists the flags after it confirms one.

**Control.** With that `flags list`, the liar has no weight.

**Cause.** A decision by id gets only the holder's receipt. The home's is from before the flag, so its vouch seems to have lost nothing, and leaves no doubt.

**Test.** `test_a_liar_that_was_confirmed_by_its_id_has_no_weight_under_the_alarm`, in `tests/live/test_open_repairs_of_repairs.py`.

**Fix.** Any vouch since a region's last receipt leaves a doubt, whether or not it is known to have lost a commit. The test is now a plain one.
A test of `ReceiptBooks` demanded no doubt in that case. It now demands one, and failed without the fix.

**Cost.** If one region has lost a flag, every region that was vouched for with it needs the second vouch.
