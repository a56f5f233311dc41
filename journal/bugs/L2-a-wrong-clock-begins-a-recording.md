# L2: a wrong clock that begins a recording sets the time for everyone

Left over from [U5](U5-two-fast-clocks-stop-a-replay.md).

- **How it shows:** in a recording with no `arrives`, a clock that is 18 s fast reports alone for 14 s. `replay` then refuses all 400 reports of the four right clocks as late. After 2 s alone it does them no harm.
- **Cause:** `records::Timeline` looks 128 lines ahead. Nothing contradicts the first clock within them, and time never goes back.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). A clock is judged by all of its lines, so those that it sent alone are moved with the rest. In a pipe that holds only within the window.
- **Test:** `test_a_fast_clock_that_begins_a_recording_costs_the_others_nothing` in tests/live/test_recording_order.py.
