# RV2: one stalled link has a whole recording sorted by its vehicles' own clocks

Found by a tester of the fixes.

- **Promise:** in a recording that is in order of arrival, the lines of a wrong clock are played in their places.
- **How it showed:** a recording with no `arrives` is in order of arrival. One vehicle's link stalls once for a second, so ten of its lines come together. Another's clock is wrong.
  - With a clock an hour fast, `drive` waits an hour in a recording of 3 s.
  - With three clocks of 40 that are 5 s fast, `replay` fuses their objects 5 s late and raises nine flags. One is on a vehicle whose clock is right.
  - `diagnose` no longer names a clock that is 18 s out, and exits with 0.
- **How often:** every time.
- **Control:** with the same clocks and no stall, `drive` ends, nobody is flagged, and the clock is named.
- **In 0.4.0:** not the first two. It refuses five of the stalled lines as late. Its `diagnose` never named that clock.
- **Cause:** `Batches::shown_by` in src/common/records/arrival_order.cpp, from the fix of TV3, takes one step back and climb for a file of batches. `RecordingLines` then sorts every line by `t`, before `Timeline` can see which clocks are wrong.
- **Fix:** TV3's fix was undone, since this bug was the worse one. Both are now settled by [one rule for every recording](../recordings-out-of-order.md#one-rule).
- **Test:** the three tests of a stalled link in tests/live/test_recording_order.py.
