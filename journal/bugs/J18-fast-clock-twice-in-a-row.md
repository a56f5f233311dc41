# J18: two lines of one fast clock in a row cost everyone's reports

Found by a tester of 0.4.0.

- **How it showed:** One clock was 5 s fast, and once two of its lines came in a row. `replay` refused the next 5 s of all the others.
- **Cause:** As U5's: the first of the two lines moved `Replay`'s clock.
- **Fix:** As U5's.
- **Test:** `test_two_lines_of_a_fast_clock_in_a_row_cost_the_others_nothing` in tests/live/test_recording_order.py.
