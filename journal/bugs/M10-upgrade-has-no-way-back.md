# M10: the upgrade's copies did not let an operator go back

Found by a tester of 0.4.0.

**How it showed.** With the copies of `data` put back, 0.3.0 refused every cluster file.

**Cause.** The steps asked for copies of `data` alone, and the last step rewrote the cluster files in a later format.

**Fix.** The steps now copy each machine's and each operator's whole directory, and say how to go back. Leaving an old cluster
file where the old release would find it was rejected, since going back would then undo revocations unseen.

**Test.** The last test of `tests/live/test_upgrade.py` follows the steps there and back.
