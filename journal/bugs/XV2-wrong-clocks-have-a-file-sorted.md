# XV2: a few wrong clocks have a whole recording sorted by its clocks

Found by an independent tester. Its effects are those of [RV2](RV2-a-stalled-link-sorts-by-wrong-clocks.md), with another cause and no stall.

- **Promise:** in a recording that is in order of arrival, "the lines of a wrong clock are played in their places". `diagnose` finds a clock's offset from that order.
- **How it shows:** a recording of 40 vehicles has no `arrives`, and is in order of arrival. Any of these has it taken for a joined file, and sorted by `t`:
  - two vehicles whose lines adjoin keep GPS time, and a third is 2 s slow;
  - two such vehicles leave, and another vehicle first reports within the next 18 s;
  - five vehicles whose lines adjoin are 1 to 5 s slow.

  In the first two cases `diagnose` then names no clock, and exits with 0. `replay` fuses the wrong clocks' objects seconds out of time. With offsets of 1 to 5 s it raises
  3 to 10 flags on those vehicles. From a pipe the recording is refused with status 2, and the advice is to sort it.
- **How often:** every time.
- **Control:** with the two fast clocks alone, or a newcomer that comes before they leave, `diagnose` names both. The file is not sorted, and a pipe is read.
- **Cause:** in `ArrivalOrder::goes_back` (src/common/records/arrival_order.cpp) two fast lines in a row move `front_`, so every right line is behind it. Any new sender then begins a setback.
  That counts as lasting once some line differs from its first by 0.5 s either way, which one slow clock does at once.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). Nothing decides any longer whether a whole file is joined.
- **Tests:** the two `test_diagnose_names_fast_clocks_...` tests in tests/live/test_recording_order.py.
