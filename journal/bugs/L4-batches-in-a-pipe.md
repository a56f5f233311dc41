# L4: batches that come through a pipe are not put in order

Left over from [TV3](TV3-batches-are-not-put-in-order.md).

- **How it shows:** four vehicles' lines come in turn, a second of each at a time. From a pipe, `replay` refuses 162 of 800 as late, and exits with 0. From a file it refuses none.
- **Cause:** a file is read through once for its order, and a pipe can't be read twice.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). A pipe's lines wait in a window of 100,000 lines or 64 MiB.
- **Test:** `test_batches_lose_no_report_in_a_pipe` in tests/live/test_recording_order.py.
