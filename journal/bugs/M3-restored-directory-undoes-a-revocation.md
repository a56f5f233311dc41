# M3: a restored directory forked the cluster file and undid a revocation

Found by a tester of 0.4.0.

**How it showed.** With only a stale node up, two enrolments from a restored directory made a higher version that lacked the
revocation. One enrolment left two files of one version.

**Cause.** A publication took any one node's word for the newest file, and nodes compared only versions.

**Fix.** A publication needs word from most nodes, and rival files are joined. A link is also kept by key, so if rivals give one
id to two nodes, the loser is cut off. See [cluster-file.md](../cluster-file.md).

**Test.** `tests/cluster/rivals_test.cpp`, `tests/link/mesh_test.cpp`, and the restored directory in
`tests/live/test_revocations.py`.
