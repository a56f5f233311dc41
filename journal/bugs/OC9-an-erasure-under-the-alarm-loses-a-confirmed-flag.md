# OC9: an erasure while records are lost destroys a confirmed flag

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** An erased vehicle that is admitted again still has its open flags (docs/privacy.md). `vouch --all-stuck` gives dossiers their flags back, or exits with 1 (docs/runbook.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. The liar is erased, and then the runbook's `vouch --all-stuck` is run. Both exit with 0.
After a `rekey` its dossier has no flag and a trust of 0.9, and nothing is left for the review before `dossier --restore`. It showed in both of two runs.

**Control.** With the `vouch` first, it keeps the flag.

**Cause.** `erasure_of` deletes a flag's record and outcomes, trusting the dossier to have the flag. Nothing checks that it is not behind. `backup` refuses in that state, and `erase` does not.

**Fix.** An erasure turns a vehicle's flags and decisions into outcomes, which have no time, place, operator or reason. So whichever of the loss and the erasure comes first, the cross-check finds the dossier behind,
and `dossier --restore` puts the flag back after a `rekey`. If every region answers, `erase` also puts lost flags back before it begins.
Refusing under the alarm was weighed and left: a silent home raises no alarm, and nodes erase by themselves as soon as they have the cluster file.

**Cost.** About seven bytes stay for each flag and decision. `erase` first reads the ledger. A leader of 0.6.0 still deletes the outcomes.

**Test.** `test_a_liar_that_is_erased_under_the_alarm_comes_back_flagged` and `test_an_erasure_that_cannot_reach_the_dossier_leaves_its_flag_to_be_put_back` in `tests/live/test_after_a_loss.py`.

## What the outcomes cost in privacy

They were said to have no place, but each lies in the region that raised or decided the flag, which is a stretch of road. `erase` now sends the stripped dossier to each leader, which drops the outcomes of the flags that it shows closed.
So a vehicle with no open flag leaves what it left in 0.6.0. An open flag's outcomes stay, since without them a loss after the erasure would clear that flag, which promise 2 forbids.
An erasure also missed the vehicle's place among a saved round's silent witnesses, which was found by reading.

**Test.** `test_no_region_keeps_a_trace_of_an_erased_vehicles_closed_flag` in `tests/live/test_whole_erasures.py`.

**Left.** A leader of 0.6.0 deletes the outcomes, which only `erase` in the middle of a rolling upgrade meets.

What is left has an expected failure: tests/live/test_open_old_releases.py.
