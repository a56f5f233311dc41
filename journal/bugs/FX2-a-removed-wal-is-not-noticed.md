# FX2: a removed WAL is not noticed, and a later power cut loses the store

Found by a tester of the fixes. It is what [WK2](WK2-a-removed-data-folder-is-not-noticed.md)'s fix left.

**How it showed.** Only `parked.db-wal` is removed, on all three running nodes. A liar is then flagged and 100 vehicles are parked, and `status --wait` passes. After a power cut each store is set aside, and no region is served.

**Cause.** `Store` anchored `parked.db` and not its WAL, where SQLite commits. `Store::tidy` moved dossiers to the nameless WAL and dropped them from the log, and checked no anchor between the two. `RowFile` had the same gap for `rows.db-wal`.

**Fix.** Both anchor their WAL too, and `tidy` checks the anchors after the shelf's commit and before the log drops anything. As the node starts afresh, SQLite closes the database and moves the nameless WAL's pages into it.

SQLite can't set the check off. Under an exclusive lock its WAL is one file from the first read until it closes, and a checkpoint or a scrub at most empties it. The anchors are taken after that read, and after any migration.
If the database is itself a link, SQLite puts the WAL beside the real file, and `wal_of` looks there. After a failed write, as on a full disk, `RowFile` reopens its file and takes new anchors.

**Test.** In tests/node/removed_store_test.cpp, `DossiersStayInTheLogIfTheShelfHasLostItsWal`, `ARowDoesNotCountAsStoredInAWalThatWasRemoved` and `AStoreThatLacksAnyOfItsFilesConfirmsNoWrite` fail without the fix.
`NeitherLinksNorScrubsNorReopeningLookLikeARemoval` guards against false alarms.

**Cost.** One more `stat` call for each commit, and five for each step of tidying.

**Left.** A power cut in the few seconds between the removal and the fresh start still loses what the WAL had, as it would any other removed file.
