# A node that was added after the backup is not stopped by a restore

It was a known issue, found by reading.

**How it shows.** A node is replaced after the backup, and the cluster is restored from that backup alone. The old node is started again, and reaches two new nodes at its peers' addresses. It runs on.

**Cause.** The restore has never seen its key, so it signs no dismissal for it, and the new nodes refuse its calls unread.

**Fix.** A restore has the authority sign an *ending* for each earlier incarnation that it knows of, which is named by the time of the restore that began it. A node that is refused calls again as a messenger, with its warrant.
If a node that it does not know answers, it asks for its own incarnation's ending, and stops for good if it gets one. The field is new, and 0.6.0 keeps and ignores it.

**Options.** A wide succession that names the node's id is public, and ids are given out again after a forgotten restore, so a replay could stop a sound node. Exchanging the files would give the new one to a stolen key whose revocation was lost,
and after a forgotten restore the old file could rule, and stop the new nodes.

**Left.** A node of 0.6.0 has no warrant, and does not ask.

**Test.** `tests/live/test_open_later_nodes.py` was an expected failure, and is now a plain test.
