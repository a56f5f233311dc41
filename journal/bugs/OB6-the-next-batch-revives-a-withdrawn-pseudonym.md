# OB6: binding the fleet's list again revives a stolen pseudonym

Found by a tester of the operator's tools. Unlike OA13, it takes no restore and no `--force`.

**Promise.** A pseudonym is withdrawn by binding it again with a past expiry (docs/standard-messages.md), which is the runbook's step for a stolen one.

**How it showed.** Four pseudonyms are bound, and then withdrawn. The fleet's list, which still has their rows, gains the next batch and is bound again. `bind` exits with 0 and names none of them. The gateway then reports all 40 messages that they sign as their vehicles'.

**Control.** If only the new row is bound, all 40 are unbound.

**Cause.** `Ledger::enter` in `binding/ledger.cpp` takes any other expiry, later ones too. The ledger does not mark a pseudonym as withdrawn.

**Fix.** A pseudonym that is given a past expiry is marked in the ledger, and never takes a later one. `bind` counts those that it passes over. In a ledger of 0.6.0, the expired pseudonyms of each vehicle that has had a withdrawal are marked. So a withdrawal by mistake can't be undone.

**Test.** `test_a_withdrawn_pseudonym_stays_out_when_the_next_batch_is_bound`, in `tests/live/test_open_operators_tools.py`.
