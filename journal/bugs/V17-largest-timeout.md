# V17: C++ `read(Duration::max())` returned at once

Found by a tester of 0.4.0.

- **How it showed:** it gave nothing after 1 ms.
- **Cause:** the deadline overflowed.
- **Fix:** the time-out is bounded at 30 years.
- **Test:** `test_cxx_read_waits_with_the_largest_timeout` in tests/live/test_client_process.py.
