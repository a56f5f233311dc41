# U9: a joined recording is refused at its very end

Found by a tester of 0.4.0.

- **How it showed:** Ten minutes of a fleet and 3 s of a van were joined. `replay` played all but the van, and exited with 2.
- **Cause:** `RecordingLines` sampled 256 lines for disorder, and so missed a part under 1/256 of the file.
- **Fix:** A file is now read through once for its order before any work, parsing only the senders' fields.
- **Test:** `test_replay_puts_a_short_part_of_a_joined_recording_in_its_place` in tests/live/test_recording_order.py.
