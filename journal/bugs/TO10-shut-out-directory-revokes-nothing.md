# TO10: a restored directory whose key was revoked says that it has revoked a vehicle

Found by a tester of 0.4.0.

**Promise.** A backup of the directory's four files is enough. A revoked operator is told so. After `revoke --vehicle`, no key of that vehicle works.

**How it showed.** There is no fault. In a cluster that `up` started, the directory is backed up, its operator's key is changed as the runbook
says, and the backup is restored. `revoke --vehicle car` exits with 0, and says that the nodes "get it from their peers". None does, in 3 runs of 3.

**Control.** Without the restore, every node takes the file.

**Cause.** The same as TO1's: local nodes that run, and refuse the key, are taken for stopped ones. `Publication` also never looks at
`Survey::shut_out` (src/tools/admin/publication.cpp). Commands of 0.4.0 should meet it too while nodes of an earlier release still run.

**Fix.** A publication is refused if the nodes refuse the directory's key. To mend such a directory on one machine, run `down`,
`operators add NEW --out DIR` and `up`.

**Test.** `test_a_restored_directory_with_a_revoked_key_does_not_claim_to_revoke` in `tests/live/test_publishing.py`.
