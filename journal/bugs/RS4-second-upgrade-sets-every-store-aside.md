# RS4: an upgrade that was once undone sets every node's store aside

Found by a tester of the fixes. It comes from the fix of [H4 and E4](H4-E4-damage-taken-for-a-new-store.md).

**Promise.** An upgrade from any release keeps dossiers and flags, and the copies that it asks for let an operator go back.

**How it showed.** Three nodes of 0.3.0 are copied and upgraded. The operator goes back as docs/deploying.md says, and puts the copies back with `tar x`, which
deletes nothing. 0.3.0 runs well, and flags two liars. At the next upgrade every node logs "the store can't be used: its label is missing, or older than its log",
and moves its sound, current store to `damaged-TIME`. No region is served. `status` advises a vouch if every copy is lost, and after two of those there are no flags.
The stores can still be rescued by hand, by moving each `replicas.db` back without the record files, but nothing says so. It showed in every run, from 0.2.0 too.

**Control.** If the folders are emptied before the copies are put back, the flags survive. They also do from 0.4.0, whose copies overwrite the record files.

**0.4.0** keeps the flags when it is the target of the same steps.

**Cause.** The first upgrade's `record.0` and `record.1` stay beside the old `replicas.db`, and the old release ignores them. `RecordLog::create` (src/service/node/record_log.cpp)
takes any log with more than one write for newer than a database of format 1 or 2, though here the database is the newer. All nodes went the same way, so no peer
has a copy to recover from.

**Fix.** A sound database of format 1 or 2 is a whole store, and is beside a later log only if somebody put it back. So it is converted, and the log is
first copied to `superseded-TIME`. If the database is in fact the older, the node has an old disk, as after any restore. Comparing versions would not do, since the
two histories have forked and either may have the higher epoch.

**Tests.** `MigratesADatabaseThatWasPutBack...` in `tests/node/store_test.cpp`, which replaces a test that asked for such a store to be called damaged.
`test_an_upgrade_that_was_undone_can_be_made_again` in `tests/live/test_upgrade.py` needs a released program in `HARBORLINE_RELEASED`.
