# KA10: `restore --revoke-operator` could not be repeated

Found by a tester of 0.6.0.

**How it showed.** The second run exited with 2, and "no operator named". So did `--revoke-gateway`.

**Cause.** The first run had removed the name.

**Fix.** A name whose revocation is in the history is passed over. One that was never known is still refused as a slip.

**Test.** `test_a_restore_that_revokes_keys_can_be_repeated` in `tests/live/test_after_a_restore.py`.
