# XO3: `--no-hold-all-flags` releases no flag

Found by an independent tester.

**Promise.** The runbook says that `publish --hold-all-flags` stops flags from being worked off "until `publish --no-hold-all-flags`".

**How it showed.** A flag that is raised while the setting is on, or whose vehicle reports meanwhile, is still held after the setting is turned off, and `work_off_in_s` stays `null`.
Its reason still reads "the cluster is set to hold every flag". So a day with the setting on leaves every falsely flagged vehicle down-weighted until an operator clears it. It showed in every run.

**Control.** Without the setting, the same flag can be worked off.

**Cause.** `raise_flag` and `hold_flags_by_rule` store `HoldCause::kSetting` in the dossier, and nothing takes it away. If that is meant, the runbook is wrong.

**Fix: none yet.**

**Test.** `test_flags_can_be_worked_off_once_they_are_no_longer_all_held` in `tests/live/test_open_operators.py`.
