# V18: `drive` loses a right clock whose lines lie between two slow ones

Found by a tester of 0.4.0.

- **How it showed:** Two of six clocks were 5 s slow, with no `arrives`. One of the 80 reports of the vehicle between them was answered.
- **Cause:** `drive` compared a line only with its neighbours, took it for one dated far ahead, and gave it the slow neighbour's time.
- **Fix:** As U5's. `drive` has no rule of its own now.
- **Test:** `test_drive_sends_a_right_clocks_reports_at_their_dates_between_slow_ones` in tests/live/test_recording_order.py.
