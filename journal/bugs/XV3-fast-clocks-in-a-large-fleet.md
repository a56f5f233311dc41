# XV3: in a large fleet, a minority of fast clocks makes `replay` refuse everyone else

Found by an independent tester. It is [U5](U5-two-fast-clocks-stop-a-replay.md) at ten times the size.

- **Promise:** "the lines of a wrong clock are played in their places", so only their own vehicles suffer.
- **How it shows:** a recording has no `arrives`, and lists its vehicles in one order at each step. 70 buses of 400 vehicles keep GPS time, and their lines adjoin.
  `replay` refuses all 16,500 reports of the 330 right clocks as late, and exits with 0. `check` passes the log. `diagnose` blames the right clocks, and not the buses'.
- **How often:** every time.
- **Control:** with 7 of 40, which is the same share, or 60 of 400, nothing is refused and `diagnose` names the buses.
- **Cause:** `Timeline` (src/common/records/timeline.h) takes its vote among the next 128 lines. In a fleet of more than that, this is a part of one step, and 65 adjoining
  senders are a majority of it. Time then moves 18 s on, and never goes back.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). Every sender that is reporting has a vote, however many there are.
- **Test:** `test_a_minority_of_fast_clocks_costs_the_others_nothing_in_a_large_fleet` in tests/live/test_recording_order.py.
