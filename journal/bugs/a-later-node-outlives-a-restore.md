# A node that was added after the backup is not stopped by a restore

It was a known issue, found by reading.

**How it shows.** A node is replaced after the backup, and the cluster is restored from that backup alone. The old node is started again, and reaches two new nodes at its peers' addresses. It runs on.

**Cause.** The restore has never seen its key, so it signs no dismissal for it, and the new nodes refuse its calls unread.

**Open.** No fix was tried. Such a node could also take a wide succession that names its own id as its dismissal, but nodes show none to a caller that they don't know.

**Test.** `tests/live/test_open_later_nodes.py` is expected to fail.
