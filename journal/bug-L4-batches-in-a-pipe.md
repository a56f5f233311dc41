# L4: batches that come through a pipe are not put in order

Left over from [TV3](bug-TV3-batches-are-not-put-in-order.md). **Open.**

- **How it shows:** four vehicles' lines come in turn, a second of each at a time. From a pipe, `replay` refuses 162 of 800 as late, and exits with 0. From a file it refuses none.
- **Cause:** a file is read through once for its order, and a pipe can't be read twice.
- **Fix:** none was tried. Copying the pipe to a file first would hold up one that is fed live.
- **Test:** `test_batches_lose_no_report_in_a_pipe` in tests/live/test_open_recordings.py, expected to fail.
