# W10: a revoked vehicle was shown as trusted

Found by a tester of 0.4.0.

**How it showed.** Its page read "0.90 Trusted", and `dossier` said nothing of the revocation.

**Cause.** Neither looked at the cluster file's revocations.

**Fix.** A dossier's JSON has `revoked`, and the page puts that first.

**Test.** `test_a_revoked_vehicle_is_not_called_trusted` in `tests/live/test_console_page.py`.
