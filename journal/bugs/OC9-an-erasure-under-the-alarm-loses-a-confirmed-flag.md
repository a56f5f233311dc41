# OC9: an erasure while records are lost destroys a confirmed flag

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** An erased vehicle that is admitted again still has its open flags (docs/privacy.md). `vouch --all-stuck` gives dossiers their flags back, or exits with 1 (docs/runbook.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. The liar is erased, and then the runbook's `vouch --all-stuck` is run. Both exit with 0.
After a `rekey` its dossier has no flag and a trust of 0.9, and nothing is left for the review before `dossier --restore`. It showed in both of two runs.

**Control.** With the `vouch` first, it keeps the flag.

**Cause, from reading.** `erasure_of` deletes a flag's record and outcomes, trusting the dossier to have the flag. Nothing checks that it is not behind. `backup` refuses in that state, and `erase` does not.

**Test.** `test_a_liar_that_is_erased_under_the_alarm_comes_back_flagged` in `tests/live/test_open_after_a_loss.py`.
