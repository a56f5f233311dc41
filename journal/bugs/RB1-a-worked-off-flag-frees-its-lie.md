# RB1: once a flag is worked off, the same lie can go on with no flag

Found by a tester of the core.

**Promise.** A vehicle that steadily hides or invents an object is caught within 3 s (docs/promises.md).

**How it showed.** With no fault, a liar lists a phantom person for 3 s and is flagged. It then lists her in one report every 25 s, and works the flag off in eleven minutes.
After that it lists her in every report. Thirty seconds later it has no flag and a trust of 0.5, so it is still a witness. 3 runs of 3 on three live nodes, and the same in `replay`.

**Control.** A liar that leaves out those single reports is flagged again, and held.

**Cause,** from reading the code. `work_off` (trust/flags.cpp) drops the flag, but its pair keeps its `serial` for as long as it disagrees once in `kFlaggedMemoryS`. `Update::run` (trust/pairs.cpp) charges only a pair
whose serial is zero, and `update_trust` (trust/judge.cpp) lets no pair take trust below 0.5. Repeating the lie does not restart the ten minutes either.

**Fix.** Working a flag off frees its pairs to raise another.

**Tests.** `test_a_lie_is_caught_again_once_its_flag_is_worked_off`, which uses `replay`, in `tests/live/test_open_flags_and_fleets.py`.
