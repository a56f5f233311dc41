# V14: `drive` hangs on one bad date in the last line or the first

Found by a tester of 0.4.0.

- **How it showed:** A recording of 2 s did not end if its last line was a day ahead, or its first was dated 1.
- **Cause:** `drive` mended a date only if the next line was earlier, and took the first line's date as the start.
- **Fix:** As U5's. A first or last line that is over a minute from the rest is played with its neighbour. `drive` also says when it waits out a long silence.
- **Test:** `test_one_bad_date_does_not_hold_drive_up` in tests/live/test_recording_order.py.
