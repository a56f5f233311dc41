# RG5: one old disk and a second administrator take every vehicle's weight away

Found by a tester of the day's fixes to records. It is a regression, from Z7's receipts, and needs the start of RS3.

**Promise.** One old disk loses no commit and needs no operator (docs/promises.md). The alarm means that some node or directory knew a later state than a region has (docs/runbook.md).

**How it showed.** A cluster grows from one node to three. All stop, and the first machine starts alone from an image of before. A second administrator, whose directory is from before the growth too, runs `status`.
The other two start, and the cluster is whole, with no alarm. Her next `status`, however much later, raises "records were lost", and vehicles have no weight until someone vouches. Nothing was lost.

**Control.** If she does not look while the first machine is alone, her later `status` raises nothing.

**Cause.** Her receipt is for the commit that only opened the lone machine's own history. The machine itself forgets that commit (`Replica::disown_history`), but `Replica::receipt` hands it out, and `news_in` takes it for a loss.

**Test.** `test_one_old_disk_and_a_second_administrator_raise_no_alarm`, in `tests/live/test_open_receipts.py`.

**Fix.** A receipt names the last commit that changed the record, and none that only opened an epoch. The test is now a plain one.
