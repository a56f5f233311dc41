# UP5: after a restore, a flag from after the backup is listed as open

Found by a tester of 0.8.0.

**Promise.** After a restore, every open flag is held (docs/backup.md).

**How it showed.** Two liars are flagged after the backup, and park. Twenty seconds after the restore, `flags list` calls both flags `open`, and `flags list --held` says `No flags.` Yet `dossier` says that they are held, so they will never be worked off. If the backup has the flags, they are listed as held.

**Cause, from reading.** `with_flags_held` in `src/tools/backup/restoring.cpp` holds only the flags in the backup's dossiers. One that only a row has is held when something wakes its dossier, and the list goes by the row until then. For the same reason, a new backup says that it has `0 flagged`.

**Not fixed.**

**Test.** `test_a_flag_from_after_the_backup_is_listed_as_held` in `tests/live/test_open_flags_with_only_a_row.py`, expected to fail.
