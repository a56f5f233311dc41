# U5: two fast clocks make `replay` refuse everyone else

Found by a tester of 0.4.0.

- **How it showed:** In a recording with no `arrives`, 2 of 40 vehicles kept GPS time. `replay` refused 7,599 of 7,999 reports as late, and exited with 0.
- **Cause:** `Replay::feed` compared a report only with the next, so two fast ones in a row moved its clock for good.
- Fix: none yet.
- **Test:** `test_replay_refuses_nobody_for_the_fast_clocks_of_others` in tests/live/test_recording_order.py.
