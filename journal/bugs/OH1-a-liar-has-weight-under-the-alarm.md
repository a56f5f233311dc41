# OH1: a confirmed liar has full weight while the alarm for its lost flag stands

Found by a tester of the operator's tools. It is what the fix of RG3 leaves out.

**Promise.** When the alarm says that records were lost, "the vehicles concerned have no weight until you act" (docs/runbook.md). No failure raises a vehicle's trust (docs/promises.md).

**How it showed.** One of three nodes is down while a liar is flagged and confirmed. The other two die, the first starts, and the operator vouches. `status` raises the alarm for r0, where the flag was, and says that
"its vehicles have no weight". But the liar has a trust of 0.9 and no flag in every scene, in r0 and elsewhere, before the second `vouch`. It does so whether or not the old copy had a dossier for it.

**Control.** If that node was up throughout, the liar stays under 0.5.

**Cause.** After a vouch, `replica::loss_shown` sees a loss only up to a receipt's `flags_by`, which `confirm_within` moves for the tables of flags and decisions. The liar's home stored only its pointer and `flagged_version`, or the parked dossier,
so its receipt shows nothing. The home then wakes its old copy, or creates a dossier, and hands it on. The region that lacks commits quarantines only the dossiers that it had or wakes itself, and believes one that arrives.

If the only command since the flag was a `dossier` that showed it parked at its home, no region raises the alarm at all.

**Test.** `test_a_confirmed_liar_has_no_weight_while_the_alarm_for_its_flag_stands`, in `tests/live/test_open_operators_repairs.py`.

**Fix.** A receipt from before a vouch that lost any commit is kept as a doubt. If any region has lost records before all have been seen sound, the doubt is shown too, so the home and the holders give no weight either.
Doubts are in the file `receipts`, so the order of the vouches does not matter. No alarm arises where there was none.

**Not built.** A home could count a flagged vehicle's pointer as a flag. Then each vouch that lost a move of such a vehicle would need a second, and an earlier holder would still be missed.

**Left.** A home that is vouched for first gives weight until the region with the record is vouched for, since nothing shows the loss before that.

The test is now a plain one. `ReceiptBooks` has the orders of the vouches.

OJ4 widens the doubts, and OJ3 is what they still miss.
