# OC3: a withdrawal does nothing at the nodes if the ledger has lost the pseudonym's row

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** Binding a pseudonym with a past expiry withdraws it, and nodes then refuse that vehicle from any gateway that has older bindings (docs/standard-messages.md).

**How it showed.** Pseudonyms are bound after the backup, and the cluster is restored. The gateway runs on with its bindings. A stolen vehicle's pseudonyms are withdrawn, and `bind` exits with 0.
Their messages still have weight through that gateway, in both of two runs.

**Control.** With a backup that has the bindings, they have none.

**Cause.** The trigger in `binding/ledger.cpp` numbers a withdrawal only on an update, and this row is inserted. `Ledger::withdrawn` joins on those numbers, so the cluster file does not get the pseudonym's hash either.
A lost ledger and `bind --force`, with no restore, did the same in one run.

**Fix.** A ledger may lack rows once the cluster has been restored, or `bind --force` has accepted an old copy. From then on every row that is given a new, past expiry gets a number of withdrawal.
`ActsSurvive.AndSoDoTheRepairsThatFollowARestore` withdraws pseudonyms of any bindings file that was ever written.

**Cost.** In such a cluster, a list with a new row that has expired already shuts its vehicle out until the gateway has the new bindings. No gateway of any other cluster can have that row, so those are spared.

**Left.** An expiry that is brought forward but is still to come gets no number if the ledger has lost the row, since it looks like a new binding.

**Test.** `test_nodes_refuse_a_withdrawn_pseudonym_that_was_bound_after_the_backup` in `tests/live/test_acts_after_a_restore.py`.

What was left ended with [withdrawals as acts](../withdrawals-as-acts.md).
Numbering each vehicle's first new row after a loss would mend it, and was not built: the next routine batch would shut a whole fleet out until its gateways had the new files. A withdrawal that counts only from the new expiry is untried.

## An attempt at the rest

Numbering every new row in a cluster that may have lost some was built and run. The expected failure passed, and `Restoring.ALedgerThatWasBegunAgainKeepsItsRowsAndGainsTheBackups` failed: a routine new pseudonym now counts as a withdrawal, so a later merge drops sound bindings. It was not kept.

No rule in `bind` can do better. Whether or not the pseudonym was bound after the backup, the restored directory and nodes are the same, and so is the command. Only the gateway has the row, and it takes the new expiry with its new bindings.
Nodes that refuse old bindings from a given time on would be a new field and a new rule at the door, and are untried.

`SameInputs.AnOldLedgerCannotTellWhichPseudonymItLacks` shows the same for one lost row: the directory is the same whichever pseudonym that was.
