# OC15: an audit while records are lost destroys the last export

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** An incomplete export goes beside an earlier one (CHANGELOG.md). docs/console.md says that only of a silent region. It is a variant of TA12.

**How it showed.** Every disk of a region is lost, and a `vouch` begins it empty. The alarm says "Compare with your last audit export". The usual `audit --out FILE --evidence FILE` exits with 0, warns of nothing,
and writes over the only copy of the lost flags. On ten nodes, the export lost 2 or 3 of its 12 flags in each of six runs.

**Control.** Before the `vouch`, the earlier export stays.

**Cause.** `place_for_export` goes by `Ledger::silent` alone, and `RegionFlags` does not say that its region lacks commits.

**Fix.** `audit` asks the nodes for their alarms. While one says that flags may be missing, it warns, writes beside an earlier export, and then exits with 1.
Once the alarm has ended, an export replaces the earlier one as usual.

**Test.** `test_an_audit_under_the_alarm_leaves_the_export_that_it_says_to_compare_with` in `tests/live/test_exports_and_samples.py`.

## After the alarm

A whole export now reads the one that it would replace. If that has a flag, a decision or an act that the cluster lacks, it is copied to `FILE.before-loss-N` first. Rows of erased vehicles, and those that a full region has pushed out, don't count.
`backup --out` had the same mistake, and gets the same check. A `restore` caused the same loss with no alarm at all.

Comparing the file's date with the latest vouch was set aside, since a copied file has another date and not every loss has a vouch. Going on with `FILE.incomplete` for ever would have stopped every nightly export.

**Cost.** The earlier file is read once. A backup then needs memory for both.

**Test.** `tests/live/test_last_copies.py`. Its first two failed without the fix.
