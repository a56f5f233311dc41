# XO6: the upgrade from 0.4.0 does not hold flags, though its steps say so

Found by an independent tester.

**Promise.** "Upgrading to 0.5.0" in docs/deploying.md says that vehicles' "flags are kept and held".

**How it showed.** Flags that were open under 0.4.0 are still open afterwards, so `flags list --held` lacks them, and they can be worked off while an operator expects them to wait. It showed in every run.

**Control.** Those of 0.3.0 are held.

**Cause.** Only `read_released_dossier` sets `HoldCause::kUpgrade`, and it reads the dossiers of 0.3.0 and earlier. The sentence seems left over from the upgrade to 0.4.0, so the page may be what is wrong.

**Fix: none yet.**

**Test.** `test_an_upgrade_holds_the_flags_as_its_steps_say` in `tests/live/test_open_upgrades.py`.
