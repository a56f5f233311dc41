# SA7: a vouch gives flags back only to the vehicles whose home it is for

Found in 0.6.0 by a tester of the store.

**How it showed.** A region lost three dossiers that it held. `vouch --all-stuck` exited with 0, and they had no flags.

**Cause.** The command looked only at vehicles whose home was vouched for.

**Fix.** It compares every open flag with its dossier. That costs one question for each flagged vehicle.

**Test.** `test_a_confirmed_liar_gets_no_weight_until_its_flag_is_cleared` in `tests/live/test_lost_dossiers.py`.
