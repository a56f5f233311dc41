# XO6: the upgrade from 0.4.0 does not hold flags, though its steps say so

Found by an independent tester.

**Promise.** "Upgrading to 0.5.0" in docs/deploying.md says that vehicles' "flags are kept and held".

**How it showed.** Flags that were open under 0.4.0 are still open afterwards, so `flags list --held` lacks them, and they can be worked off while an operator expects them to wait. It showed in every run.

**Control.** Those of 0.3.0 are held.

**Cause.** Only `read_released_dossier` sets `HoldCause::kUpgrade`, and it reads the dossiers of 0.3.0 and earlier. The sentence seems left over from the upgrade to 0.4.0, so the page may be what is wrong.

**Fix.** The page was wrong. 0.4.0 already worked flags off, so an upgrade has no reason to hold them. It now says that flags keep their state, and that those of 0.3.0 and earlier are held.

**Test.** `test_an_upgrade_holds_only_the_flags_of_releases_that_held_them_all` in `tests/live/test_upgrade_steps.py`. It replaces a test of the old sentence.
