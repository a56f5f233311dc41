# KT4: a cluster file at its limit takes no revocation

Found by a developer, from a tester's lead.

- **How it showed:** a map of many buildings and twelve enrolments left the file 17 bytes under 64 MiB. `revoke`, `rekey`, `operators add` and `nodes replace` then all failed with "the cluster file would be over the limit", so a stolen key went on working.
- **Cause:** every change adds to the history, and one limit held for all changes.
- **Fix:** 64 MiB bounds a file that has a new map or new vehicles and revokes nothing. Any other may have 128 MiB. Nodes already read files of 512 MiB, for joined rivals.
- **Cost:** none in format.
- **Test:** `Publication.AFullClusterFileTakesARevocationAndNoMoreVehicles`. On three live nodes, the four commands now succeed, and the cluster restarts from the larger file.
