# OJ1: a command that ends after a vouch drops the receipt that shows the loss

Found by a tester of the fixes. It comes from the fix of [OH6](OH6-a-late-command-undoes-receipts.md), and the program before that passes.

**Promise.** Lost commits raise an alarm "if any other node, or an administrator's tool, knew of them" (docs/promises.md).

**How it showed.** One of three nodes is down, and a liar is flagged. `flags show` has the flag and waits for its pager. The other two nodes die, and the operator vouches for the first from the same directory.
The pager then ends. The flag is gone, and no alarm is ever raised. Before the fix, the next command raised it.

**Control.** If the pager ends before the nodes die, the alarm is raised.

**Cause.** A short command saves its receipts only at its end. `ReceiptBook::save` then prefers the file's, which the vouch has made later, without asking whether its own shows a loss in that.

**Test.** `test_a_flag_that_a_reader_still_shows_is_not_lost_in_silence`, in `tests/live/test_open_repairs_of_repairs.py`.

**Fix.** A command also keeps its own receipt if the saved one lacks what that shows. The test is now a plain one, and `ReceiptBooks.OneThatEndsAfterAVouchKeepsTheReceiptThatShowsItsLoss` failed without the fix too.
