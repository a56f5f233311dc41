# KH1: `flags list` says "No flags." and exits with 0 while records are lost

A lead that a tester of the operator's tools left, reproduced by keys4.

**How it showed.** Two liars are flagged and listed, and every disk is put back from a copy. `status` has the alarm. `flags list` prints "No flags." and exits with 0, and `flags hold --open` succeeds in holding nothing.

**Cause.** The list knew only of silent regions.

**Fix.** Each region's answer already has a receipt, which says whether it lacks commits. The list and decisions by filter name those regions and exit with 1 until a vouch has accepted the loss. That takes no further question.

**Not done.** The alarm that two regions have disagreed lasts a day, and nothing accepts it. A list that failed for so long would teach operators to ignore its status, so only `status` and `audit` give that one. Nodes of 0.6.0 give no receipts.

**Test.** `test_a_list_of_flags_does_not_pass_for_whole_until_the_loss_is_accepted`, in `tests/live/test_words_under_the_alarm.py`, failed without the fix.
The helper `states` now takes an exit status of 1 if, and only if, the answer names lost records and no silent region.
