# RV1: a scene doesn't list a reporter whose sighting still shows, and `check` calls a sound run broken

Found by a tester of the fixes.

- **Promise:** a scene's `vehicles` are those whose reports went into it, and `check` exits with 1 only if a promise was broken.
- **How it showed:** `simulate`, `replay` and `check --reports`, with no fault and no liar, end with "a thinly covered object was not marked unverified", as in "refuted with 2 witnesses, of 1 possible". It takes a ghost whose reporter is slow or has just stopped. Ten seconds of Bologna's traffic at 10 Hz show it too, in the last scenes. The objects that were traced do have two other witnesses.
- **How often:** every time. In 20 s of scenarios/town.toml, on 2 seeds of 2 at 1 Hz and at 2 Hz, and 1 of 2 at 3 Hz.
- **Control:** the same ghost from a sender at 10 Hz that goes on reporting.
- **In 0.4.0:** no. Its logs of the same recordings pass either `check`, and the new logs fail both.
- **Cause:** since the fix of TC4, a voter's sightings show until `stands_until`, but `list_contributors` in src/service/tracker/scene.cpp still drops it at `expires`. `CoverCheck::possible_witnesses` finds no weightless reporter in the list, and so takes one of the true witnesses for the reporter.
- **Fix:** a reporter is listed for as long as its sightings show, with `null` trust once they have no weight.
- **Test:** `test_check_passes_a_replay_in_which_a_slow_senders_ghost_is_refuted` in tests/live/test_check_verdicts.py.
