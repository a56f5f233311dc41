# H4, E4: an empty label deletes the records, and a log that is cut short is believed

Found by two testers of 0.4.0.

**How it showed.** With `replicas.db` cut to no bytes, a node deleted its sound records. With `record.0` cut in mid-entry, a one-node cluster served on without its flag.

**Cause.** A missing label was taken for a new store, and any lost tail for a torn write. A missing record file was made afresh.

**Fix.** A store with no label is new only if its log has no writes. Otherwise it is damaged, and is set aside. Each entry states
the synced size of both files. A file grows before it is written, and an empty entry within its old size announces that, so no cut leaves a log that looks whole.

**Tests.** In `tests/node/store_test.cpp`: `TakesAMissingOrEmptyLabel...` and `NoticesALogFileThatIsCutShort...`.
