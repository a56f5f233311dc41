# M2: with a node paused, a clear took a confirmed flag

Found by a tester of 0.4.0.

**How it showed.** `flags clear bus-2` also cleared the confirmed `bus-1`, whose region's leader had just been paused.

**Cause.** The command checked only the flags of regions that answered.

**Fix.** The dossier says which flags are open and confirmed. See [W20](w20-decisions-at-the-holder.md).

**Test.** `test_a_clear_spares_a_confirmed_flag_whose_region_has_just_fallen_silent` in `tests/live/test_decisions.py`.
