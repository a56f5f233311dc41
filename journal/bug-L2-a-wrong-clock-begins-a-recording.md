# L2: a wrong clock that begins a recording sets the time for everyone

Left over from [U5](bug-U5-two-fast-clocks-stop-a-replay.md). **Open.**

- **How it shows:** in a recording with no `arrives`, a clock that is 18 s fast reports alone for 14 s. `replay` then refuses all 400 reports of the four right clocks as late. After 2 s alone it does them no harm.
- **Cause:** `records::Timeline` looks 128 lines ahead. Nothing contradicts the first clock within them, and time never goes back.
- **Fix:** none was tried. A file could be voted on as a whole before it is played, though a pipe could not. A recording that has `arrives` does not depend on the vehicles' clocks.
- **Test:** `test_a_fast_clock_that_begins_a_recording_costs_the_others_nothing` in tests/live/test_open_recordings.py, expected to fail.
