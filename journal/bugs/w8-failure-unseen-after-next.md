# W8: a failed decision was never shown after Next

Found by a tester of 0.4.0.

**How it showed.** Hold failed in an outage after the operator had gone on, and the flag stayed open.

**Cause.** The outcome went only into the flag's own form, which had left the page.

**Fix.** A failure whose form has left the page is shown above every view until it is dismissed.

**Test.** `test_a_decision_that_fails_after_the_operator_has_moved_on_is_shown_until_dismissed` in `tests/live/test_console_page.py`.
