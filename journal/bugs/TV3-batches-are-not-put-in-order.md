# TV3: a recording that is joined from batches of a second is not put in order

Found by a tester of 0.4.0.

- **Promise:** a file that is sorted by vehicle, or joined from several, is read in order of arrival.
- **How it showed:** four vehicles' lines come in turn, a second of each at a time, as when each uploads or flushes once a second. `replay` refuses 180 of 800 reports as late, and exits with 0. It counts them in its last line, and does not say that the order of the file is the cause.
- **How often:** 3 runs of 3.
- **Control:** with batches of 2 s the file is sorted, and batches of 0.4 s are within the slack. Neither loses a report.
- **Cause:** `ArrivalOrder::goes_back` in src/common/records/arrival_order.cpp wants a setback that starts with a new or falling sender, and itself lasts 500 ms. Here each sender's times rise, and each setback is shorter than that.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). An earlier fix sorted the whole file by `t` once it saw a batch, and was undone because it caused RV2.
- **Test:** `test_a_recording_that_is_joined_from_each_vehicles_batches_loses_no_report` in tests/live/test_recording_order.py.
