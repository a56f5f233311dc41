# `rekey` and `operators add` published a key before writing it

Found by a tester of 0.4.0, by reading.

**How it showed.** With an `--out` that could not be written, the vehicle had lost its old key and had no new one, or an operator
was listed whose key nobody had.

**Cause.** The key files were written last.

**Fix.** They are written aside first, and moved into place once the file is published.

**Test.** `tests/live/test_revocations.py`.
