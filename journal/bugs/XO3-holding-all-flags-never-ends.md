# XO3: `--no-hold-all-flags` releases no flag

Found by an independent tester.

**Promise.** The runbook says that `publish --hold-all-flags` stops flags from being worked off "until `publish --no-hold-all-flags`".

**How it showed.** A flag that is raised while the setting is on, or whose vehicle reports meanwhile, is still held after the setting is turned off, and `work_off_in_s` stays `null`.
Its reason still reads "the cluster is set to hold every flag". So a day with the setting on leaves every falsely flagged vehicle down-weighted until an operator clears it. It showed in every run.

**Control.** Without the setting, the same flag can be worked off.

**Cause.** `raise_flag` and `hold_flags_by_rule` store `HoldCause::kSetting` in the dossier, and nothing takes it away. If that is meant, the runbook is wrong.

**Fix.** The setting's hold ends when the vehicle is next judged without it, and the lists show that at once. Any other cause takes the setting's place, so a long lie or an operator's hold
stays. Flags that 0.4.0 held for the setting stay held, since it did not note in the dossier whether an operator had held them too.

**Tests.** `test_flags_can_be_worked_off_once_they_are_no_longer_all_held` in `tests/live/test_after_operators.py`, two tests of the setting in `tests/trust/flags_test.cpp`, and one in `tests/console/ledger_test.cpp`.
