# OC5: a list revives a pseudonym that was withdrawn after going back to 0.6.0

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** No later list revives a withdrawn pseudonym (docs/standard-messages.md), and going back loses nothing (docs/upgrading.md). It is a variant of OB6.

**How it showed.** A fleet's list is bound by 0.7.0. The cluster goes back to 0.6.0, a stolen vehicle's pseudonyms are withdrawn, and it is upgraded again. Binding the fleet's list gives them weight again, in both of two runs.

**Control.** With 0.7.0 throughout, they stay out.

**Cause.** `opened` in `binding/ledger.cpp` fills the table `withdrawn` from 0.6.0's withdrawals only when it creates it.

**Fix.** The rules that mark a pseudonym as withdrawn, and keep it out, are triggers in the ledger's file. So they hold whichever release writes to it.

**Test.** `test_no_list_revives_a_pseudonym_that_was_withdrawn_after_going_back` in `tests/live/test_acts_after_a_restore.py`.
