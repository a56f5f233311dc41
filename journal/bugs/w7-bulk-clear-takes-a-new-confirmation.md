# W7: the console's bulk Clear took a flag that had just been confirmed

Found by a tester of 0.4.0.

**How it showed.** Clear was pressed after a colleague's confirmation, and before the page's next refresh.

**Cause.** The request did not say which state the operator had seen.

**Fix.** It does, and the holder checks it. See [W20](w20-decisions-at-the-holder.md).

**Test.** `test_a_page_that_has_not_heard_of_a_confirmation_does_not_clear_the_flag` in `tests/live/test_decisions.py`.
