# AO3: while every flag is held, parked vehicles' flags are listed as open

Found by a tester of the operator's tools. No flag is lost or worked off.

**Promise.** A flag is held while the cluster file says to hold all flags (docs/trust-method.md), and `flags list --held` lists the flags that wait for an operator (docs/runbook.md).

**How it showed.** Six liars are flagged and stop reporting. After `publish --hold-all-flags`, `flags list --held` is empty. The console counts "0 held flags of 6 open", and says of each that
ten minutes of agreement will work it off. `dossier` says that the same vehicle is held.

**Control.** A vehicle that reports after the publication has its flag listed as held.

**Cause.** `console::join` in `ledger.cpp` applies the setting only to a flag that has an event with `HoldCause::kSetting`, and that event is made only when its vehicle is next judged.

**To repeat.** Catch a liar, let it fall silent, run `publish --hold-all-flags`, and compare `flags list --held` with `dossier`.

Two more small things from the same session:

- `status`, `status --json`, `trial` and `enrol --json` exit with 0 when their output can't be written, as on a full disk. `audit` and `flags list` exit with 2.
- A node that is cut off from its peers keeps `regions_degraded` above 0 for as long as the cut lasts, though others have served those regions since its first second. So one node's
  fault meets the rule that pages, `HarborlineRegionDegraded`, where docs/monitoring.md promises a ticket.

**Fix.** The ledger applies the setting to every open flag. Every command flushes its output before it exits, and fails if it can't. The rule that pages counts the regions that have a leader with a
majority, and a node that is cut off alone raises a ticket.

**Test.** `Ledger.TheSettingHoldsTheFlagOfAVehicleThatHasNotReportedSince`, `tests/live/test_full_output.py` and a case in `tests/live/alerts_test.yml`. Each failed before the fix.
