# KH5: a loss that `vouch` has just accepted raises the alarm again

Found by KA7's script, after the fix of [OH6](OH6-a-late-command-undoes-receipts.md). It was a false alarm: nothing is lost by it, and a second `vouch` ends it.

**How it showed.** The nodes are started from the same copies again and again, and `vouch --all-stuck` follows each time. Now and then it says "r3: served again, but it has lost records" and exits with 1, and `backup` refuses the region. Every flag is there.

**Cause.** The directory has a receipt from the last attempt, whose loss was accepted in epoch 1005. This attempt has had one election fewer, and its loss is accepted in epoch 1004.
`ReceiptBook::take` rightly drops the old receipt once the region is under the alarm. But `save` finds it in the file, takes it for another command's later one, and puts it back.
The vouch forgave only epochs below 1004, so the next survey raises the alarm again. A build that printed each choice showed those steps on six real nodes. With 1004 both times, there was no alarm.

**What it is not.** OH2's fix and `flags_by` were suspected. But r3 has no flag, its `flags_by` is 0, and its lineage has no vouched takeover.

**Fix.** The book remembers the receipts that it last read or wrote, and `save` passes over any in the file that is still the same. That is three lines, with no change of format.

**Test.** `ReceiptBooks.NorIfTheLostHistoryHadReachedAHigherEpoch` in tests/backup/receipt_book_test.cpp failed without it. Its control is `ALossThatWasAcceptedIsNotShownAgain`.

## Another false alarm, seen only in a unit test, and open

A new leader does not know when its region's flags last changed, so `Replica::lead` sets `flags_by` to the last change of any record. A vouch for a copy from between the two then seems to have lost a flag that it has.
To be exact, a replica would have to store that version, and send it with its copy.

`Receipts.ShowNoLossOfAFlagThatAVouchHasKeptThoughTheLeaderHadChanged` in tests/replica/receipts_test.cpp is expected to fail, for a flag and for a decision. Its controls keep one leader.
