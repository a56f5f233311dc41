# U7: `--out` with the input's name destroys the recording

Found by a tester of 0.4.0.

**How it showed.** `replay` and `drive` emptied a recording of 7 MB, and exited with 0. `calibrate` and `city import` replaced their inputs too.

**Cause.** No command compared its paths.

**Fix.** Each command that reads and writes files first calls `require_apart`, which compares the files themselves, so links and standard input count too.
It also refuses one file for two outputs, and covers the files that a scenario names. `calibrate --keep` may still update a model in place.

**Test.** `tests/live/test_inputs_kept.py`.
