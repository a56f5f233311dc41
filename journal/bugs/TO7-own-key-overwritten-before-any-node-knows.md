# TO7: changing the directory's own operator key can lock the directory out

Found by a tester of 0.4.0.

**Promise.** The runbook replaces a stolen key of the directory's own with `operators add NEW --out pilot`, and then revokes the old one.

**How it showed.** The command runs over an uplink that is too slow for the cluster file (TO4), so no node takes the file. It overwrites
`operator.key` all the same. Once the link is fast again, every node refuses the new key, and `status` says that it "has been revoked". The
directory with `authority.key` can then neither pass the file on nor revoke the stolen key, until a backup's key or a copy of the file is put in place by hand.
Any loss of the link between the command's two surveys should do the same.

**Control.** At 1 Gbit/s, `status` exits with 0.

**Cause.** `add_operator` (src/tools/admin/membership.cpp) writes the new key over the old one without looking at the survey that `publish` returns.

**Fix.** The new key waits aside until enough nodes have stored the file that lists it. If they have not, the directory keeps its
old key, and the same command takes up where it stopped.

**Test.** `test_changing_the_directorys_own_key_does_not_lock_it_out` in `tests/live/test_slow_uplink.py`.
