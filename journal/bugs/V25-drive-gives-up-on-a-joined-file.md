# V25: `drive` gives up part-way through a joined recording

Found by a tester of 0.4.0.

- **How it showed:** 6,000 lines of a fleet were followed by 10 of a van. `drive` played for 5 s and exited with 2.
- **Cause:** As U9's: the reader sampled only 256 lines for disorder.
- **Fix:** As U9's.
- **Test:** `test_drive_puts_a_short_part_of_a_joined_recording_in_its_place` in tests/live/test_recording_order.py.
