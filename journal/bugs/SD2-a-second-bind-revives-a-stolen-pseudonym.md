# SD2: the second `bind` after a restore revives a stolen pseudonym

Found by a tester of OA13's fix. 0.6.0 revives it too.

**Promise.** Nodes refuse a withdrawn pseudonym (docs/standard-messages.md). What a `--cluster` file shuts out stays so (docs/backup.md).

**How it showed.** Pseudonyms were bound and withdrawn after the backup, and the restore was given the latest cluster file. `bind --force` of the fleet's list left that vehicle out, and named it.
The next `bind` of that list said "4 new or changed" with no warning, and the stolen pseudonyms had weight. It showed in 3 runs of 3.

**Control.** If the backup has their bindings, they stay out.

**Cause.** `enter_all` in `binding/bind.cpp` passes over that vehicle's rows and keeps no mark of them. `Ledger::withdraw_all` marks only those that the ledger has, and ends the doubt about the vehicle.

**Fix.** The cluster file has a hash of each withdrawn pseudonym, under the authority's secret, and `bind` passes over those. It costs 8 bytes each, in a field that 0.6.0 keeps and ignores. What 0.6.0 withdrew is added by the next `bind` that changes something.

**Test.** `test_a_pseudonym_that_was_bound_and_withdrawn_after_the_backup_stays_out` in `tests/live/test_later_acts.py`.
