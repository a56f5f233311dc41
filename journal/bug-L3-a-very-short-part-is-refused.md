# L3: a very short part of a joined recording is refused

Left over from [U9](bug-U9-joined-recording-refused-at-its-end.md). **Open.**

- **How it shows:** four lines of a van follow 20 s of a fleet, and are dated at its start. `replay` refuses all four as late, and exits with 0. Ten lines are put in their place.
- **Cause:** a setback of under five lines or half a second is taken for a slow clock, and not for a join.
- **Fix:** none. With no `arrives`, the same lines could truly be a van with a slow clock that came last, so either reading is wrong for some file. Sorting the file by `t` settles it.
- **Test:** `test_the_shortest_part_of_a_joined_recording_is_put_in_its_place` in tests/live/test_open_recordings.py, expected to fail.
