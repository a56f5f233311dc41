# RV3: `drive` falls behind a live pipe when vehicles leave

Found by a tester of the fixes.

- **Promise:** `drive` plays a recording in real time, and `-` is standard input.
- **How it showed:** a program writes reports to `drive --reports -` as they happen: 30 vehicles for 3 s, and then two. Reports leave up to 4.5 s late, and over half of those two vehicles' go unanswered. It exits with 0.
- **How often:** every time.
- **Control:** all 30 vehicles stay.
- **In 0.4.0:** no. Every report is answered fresh.
- **Cause:** `Timeline` in src/common/records/timeline.h gives out no line until 128 more have come. `drive` fixes its start while that takes 0.4 s, and with two vehicles it takes 6.4 s.
- **Fix:** a pipe's lines wait for at most half a second in `drive`, by this machine's clock, and not for a number of lines.
- **Test:** `test_drive_keeps_up_with_a_live_pipe_when_most_vehicles_leave` in tests/live/test_recording_order.py.
