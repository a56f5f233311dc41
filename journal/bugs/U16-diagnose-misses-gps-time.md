# U16: without `arrives`, `diagnose` misses a clock that is 18 s out

Found by a tester of 0.4.0.

- **How it showed:** It found an offset of 1 s, and missed 3 s, 18 s and an hour.
- **Cause:** Only senders of nearly the same date were neighbours, and the lines' order was never used.
- **Fix:** The time line of U5's fix says when each line arrived. A vehicle whose dates are over 1.5 s from that has a wrong clock.
- **Test:** `test_a_wrong_clock_is_found_with_no_arrivals` in tests/live/test_diagnose.py.
