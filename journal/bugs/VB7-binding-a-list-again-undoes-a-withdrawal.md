# VB7: binding the fleet's list again revives withdrawn pseudonyms

Found by a tester of the clients, in 0.6.0.

**Promise.** A withdrawn pseudonym has no weight. The manual says to run `bind` before each batch, and not that a list must leave out what was withdrawn.

**How it showed.** A fleet's list is bound, and a stolen vehicle's pseudonyms are withdrawn. The fleet's list is then bound again, as it would be with a new batch appended. The stolen vehicle's signed
messages had weight again, in 3 runs of 3. It takes no `--force`, and no restore.

**Cause, from reading.** `Ledger::enter` overwrites an expiry with any other, later ones too. The ledger notes a withdrawal for the vehicle, and not for the pseudonym.

**Fix.** That of OB6, which is the same bug.

**Test.** tests/live/test_withdrawal.py.
