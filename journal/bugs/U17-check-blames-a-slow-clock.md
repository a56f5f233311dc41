# U17: `check` blames a sound replay for one slow clock

Found by a tester of 0.4.0.

- **How it showed:** One clock was 0.2 s slow, with no `arrives`. `check` found 7 objects missing.
- **Cause:** `replay` took a line at the latest time so far, and `check` opened its wait at the line's own `t`.
- **Fix:** As U5's. `check` gets the same arrivals as `replay`.
- **Test:** `test_a_slow_clock_with_no_arrivals_breaks_no_promise` in tests/live/test_check_verdicts.py.
