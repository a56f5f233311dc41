# W13: an address with a wrong secret signed out the other tabs

Found by a tester of 0.4.0.

**How it showed.** The first tab said "No access" once an old address was opened in a second.

**Cause.** The secret that tabs share was overwritten untried.

**Fix.** A new secret stays with its tab until the server has taken it.

**Test.** `test_a_wrong_secret_in_one_tab_does_not_sign_out_the_others` in `tests/live/test_console_page.py`.
