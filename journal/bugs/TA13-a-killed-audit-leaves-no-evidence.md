# TA13: a killed audit leaves no evidence

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** `audit --evidence` was killed, and no file had the evidence of the last export.

**Cause.** It emptied the file, and then fetched the clips.

**Fix.** The clips are gathered in a temporary file with no name, and go through `write_whole_output`.

**Test.** `test_an_export_that_is_killed_as_it_writes_leaves_the_last_one_whole` in `tests/live/test_exports.py`.
