# RB3: a thinned liar's flag is not held after ten seconds of lying

Found by a tester of the core.

**Promise.** A flag is held once the vehicle's lies add up to ten seconds, and is then never worked off (docs/trust-method.md).

**How it showed.** A thinned sender lists a phantom car once a second for 16 s. It is flagged, and `dossier` says that the flag is not held. 4 runs of 4 on three live nodes. In `replay`, a phantom person's flag was held after 40 s,
and that of a phantom car or of a false place, length or velocity not in 67 s. Hiders' flags are held in time.

**Control.** If it lists everything in each report, the flag is held.

**Cause,** from reading the code. `Update::disagree` (trust/pairs.cpp) adds one report's `step_s` to `lied_s` for each listing that is charged. The time for which the listing stands lengthens the run, but is not added there.

**Fix.** A thinned listing counts for as long as it lengthens the run.

**Tests.** `test_a_thinned_liars_flag_is_held_after_ten_seconds` in `tests/live/test_open_flags_and_fleets.py`.
