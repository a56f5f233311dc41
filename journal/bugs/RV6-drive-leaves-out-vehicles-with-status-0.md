# RV6: `drive` leaves out whole vehicles of a sound recording, and exits with 0

Found by a tester of the fixes.

- **Promise:** the README's `simulate`, `drive` and `check` work as written, and a later `drive` may use the same cluster.
- **How it showed:** scenarios/town.toml is driven with seed 1, and then with seed 2, which draws other groups for the same names. `drive` leaves out 10 of 120 vehicles, counts their lines as broken, says "100.00% answered fresh" and exits with 0. `check` then says that promise 3 is broken, and names those vehicles only by a number. The refusal itself is V11's fix, and is printed. Had every vehicle been refused, the status would be 2.
- **How often:** every time.
- **Control:** the same seed twice.
- **In 0.4.0:** no. It plays them all, in their old groups, which was V11.
- **Cause:** `Run::read` in src/tools/drive/drive.cpp counts a contradicted enrolment as a broken line, and those don't change the status.
- **Fix:** `drive` says how many lines it left out for their vehicles, and exits with 1.
- **Test:** `test_drive_plays_all_of_a_second_simulation_or_fails` in tests/live/test_drive_status.py.
