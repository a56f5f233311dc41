# OH6: a command that ends late puts older receipts back, so a lost confirmation raises no alarm

Found by a tester of the operator's tools.

**Promise.** Lost commits raise an alarm "if any other node, or an administrator's tool, knew of them" (docs/promises.md).

**How it showed.** One of three nodes is down. `flags show` waits for its pager while the operator confirms the flag from the same directory, and ends after that. The other two nodes die, and the operator vouches for the first.
The flag is open again, and can be worked off. `status` has no alarm.

**Control.** If the pager ends before the confirmation, the alarm is raised.

**Cause.** `ReceiptBook` reads the file once, and `save` writes its own receipts whole, over any that another command has saved since. From the code, a long `backup` or `audit` does the same. The next command that reaches the region mends it.

**Test.** `test_a_reader_that_ends_late_undoes_no_receipt`, in `tests/live/test_open_vouched_forks.py`.

**Fix.** A command reads the file again in its turn to write it, and replaces only the receipts that its own have outdated.
The test is now a plain one, and `ReceiptBooks.TheOneThatEndsLastUndoesNoLaterReceiptOfAnother` failed without the fix too.
