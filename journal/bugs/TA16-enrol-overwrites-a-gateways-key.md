# TA16: `enrol` wrote over a gateway's key

Found by a tester of 0.6.0.

**How it showed.** `enrol depot --out keys` replaced the gateway's `keys/depot.key`, and exited with 0.

**Cause.** Only the keys of an authority and an operator were spared.

**Fix.** `enrol`, `rekey` and `operators add` refuse to write over any other kind of key.

**Test.** `NoKeyIsWrittenOverOneOfAnotherKind` in `tests/backup/restoring_test.cpp`.
