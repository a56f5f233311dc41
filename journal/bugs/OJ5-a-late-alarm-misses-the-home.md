# OJ5: an alarm that comes after the vouch can miss the liar's home

Found by a tester of the fixes. It is what the fixes of OH1, OJ1 and [OJ4](OJ4-a-decision-by-id-leaves-no-doubt.md) leave out, and no regression.

**Promise.** Under the alarm, "the vehicles concerned have no weight until you act" (docs/runbook.md).

**How it showed.** As in OJ4, but a new administrator confirms the flag by its id, and another vouches. The first one's next `status` raises the alarm in r0 alone, and the liar has a trust of 0.9 there.
So it has under the alarm that OJ1's late reader raises.

**Control.** If that administrator also listed the flags, the liar has no weight.

**Cause.** A doubt is made from the region's earlier receipt. The new directory has none from the home. The late reader has one, but `ReceiptBook::save` gives it up for the file's and keeps no doubt.

**Test.** `test_a_liar_has_no_weight_under_the_alarm_of_a_new_administrator`, in `tests/live/test_open_late_alarms.py`. The late reader's form has none.
