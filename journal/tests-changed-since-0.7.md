# The tests that changed since 0.7.0

A test of a deleted mechanism must become one of the behaviour that it guarded. So a model that wrote none of the changes read the difference from 0.7.0 under `tests`, `spec`, `bench`, `scripts` and `.ci`.
It also read the code of rows, probation and withdrawals. It ran no test: every verdict is from reading, and from comparing the names of the tests that each tree has.

**As strict** means that the new test demands all that the old one did. **Restored** means that the first rewrite was weaker, and was mended. **Weaker** means that something is no longer demanded.

## Still weaker

| test | what is no longer demanded | why |
| --- | --- | --- |
| `RowsTest.AStuckRegionKeepsWeightForLongFromNobody...` | Weight 2.5 s after a vouch, 250 m from a stopped region. It is now 7 s, at 475 m | Probation does not end while a witness may be unheard. This is worse than 0.7.0. `NorFromAnybodyWithinIt` keeps the near case as an expected failure |
| Every test of weight after a vouch or a restore, and the simulator's vouching story | Weight at once. Honest vehicles now have up to 10 s more in the simulator, and up to 18 s of driving in live tests | Probation, by design. Scenes and a whole cluster keep their 5 s |
| `RecordTest.ANeighbourThatKnowsALaterStamp...` | No weight until an operator acts, for a liar whose row no node has. It now earns 0.5 | By design. Two new twins demand no weight with the row, and under format 5 |
| `test_receipts`, `test_words_under_the_alarm`, `replica/receipts_test` | An alarm when every disk has gone back, and "Incomplete" from `flags list` and `audit` | The directory now brings the flags back, marked "no record". Nothing else says that evidence and audit rows are gone, or that other vehicles' falls of trust are |
| `test_motion`, the thinned hider that withholds every due report | A flag within 5 s in a replay. It must now have no weight from then on | `replay` takes such gaps for lost reports. `test_played_as_recorded` has an honest sender with the same pattern, in another street |
| `test_upgrade`, for 0.1.0 to 0.6.0 | That the release's own vehicles are served across the stop. Power cuts in a migration hit one node, and not three. A mixed cluster is a recorded greeting | Those releases are frozen files now. `test_last_release` has the live form for 0.7.0 |
| Withdrawals in a ledger of 0.6.0 | No weight through a gateway. Only the answer of `bind` is checked | The same. The form with a gateway runs with 0.7.0 |
| Libraries of 0.3.0 to 0.6.0, and the way back to those releases | Everything | Protocol 1 and those ways back are withdrawn. The library of 0.6.0 should still work, and no test shows it |

## Restored

| test | how the first rewrite was weaker |
| --- | --- |
| Three live tests that a fault within the limits costs nobody weight | `flagged_in` passes over null trust, so they passed with the whole fleet on probation. They use `assert_nobody_on_probation` |
| A member that returns with later commits, with and without a vouch | Rows alone satisfied them. They now demand the confirmation, its row in the audit and the same evidence. The first also demands the notice in `status`, and the metric |
| Two checks that no alarm stands before the fault | They were dropped |
| A gateway's senders after a restore | Probation counted as weight. It sends for 20 s, and 25 must earn their weight. The tests of withdrawals still count probation as admission, which is as strict about a stolen pseudonym |
| The simulator's vouching story | The 10 s for probation also excused missing scenes |
| The simulator's `--old-copies` | A wait of 7 to 8 s had been added after seeds failed. It is drawn from 0 to 8 s. The liar never has weight, and the flag's key must return if the keeper knew it to be committed |
| `RowsTest`: forgotten transfers, a holder that has gone back, a late row of a closed flag | They had lost "the notice comes once", "it has the real dossier" and the whole third case |
| `ALaterWithdrawalHidesNoneOfAnOldReleaseThatWasLost` | It ran only under format 6, since it failed under format 5 |
| `ActsSurvive` | Its twelve seeds had moved to format 6. They run under format 5 again, beside eighteen more |
| OC3 and OE4 | Their expected failures through `bind` were replaced by passing tests of `withdraw`. Both kinds stand |
| The fuzzers in CI | Their 10 s of wall time ran at idle priority, so they could pass with almost no runs |

## As strict, or stricter

| group | notes |
| --- | --- |
| The other live tests of alarms, vouches, old disks and restores | `assert_no_weight_for` drives until every honest vehicle has weight, and demands that no liar ever had any, and that each is flagged. Most of the old ones looked only at the alarm |
| `cross_check_test`, `salvage_test`, `losses_test`, `lost_flags_test`, `receipt_book_test` | They are `rows_test`, `remains_test`, `flag_rows_test`, `ledger_test` and `row_leveller_test`. Cases of the deleted mechanism's own timing have no successor. Two that demanded a refusal of a clear now demand that an unseen confirmation beats it |
| `old_copies_test`, `recovery_test`, `random_faults_test` | A returning flag must be in the served state, where being set aside was enough |
| The simulator's referee | Rising trust is checked during inquiries too. The ledger's checks are off only in the new story that loses commits |
| `tests/judge`, which was `tests/trust` | No expected value changed. The bench runs the real poll, and the only two cases with a gross misfit gained a witnessed car, so that it still takes sides |
| `ADownWeightedVehiclesWordKeepsNoBeliefUp` | Its precondition went from 0.9 to 0.85. Its verdict, under 0.6, is the same |
| The ledger's other tests | They run in both formats |
| `test_exports`, `test_diagnose`, the importer, gzip, VF13, RA5, KO1, OA4 | Stricter, or expected failures that now pass |
| One case each of `test_decisions` and `test_long_audit` | After each failed in CI, its staging gained a wait: for the page to stop hearing, and for a leader. No assertion changed |
| `first_version_test` | `responder_test` has both of its cases for protocol 2 |
| `.ci/run` | Every phase of 0.7.0 is there, but for the builds of old releases. `offline`, `clusters` and `timed` together are all the live tests. Each suite may have one unstaged test, where the whole run had two. `timed` has the machine to itself, fourteen at once, as all had in 0.7.0 |
| Floors, limits of instructions, models and generators | No floor or limit was eased, and no model changed. The generators' new settings default to the old behaviour |

## Faults that the reading found

All were mended. The fourth and the fifth have no test of their own.

- Under format 5, a new loss began only a probation. A node of 0.7.0 ignores that, and may have the only copy of the flag, so the liar had weight. Such a loss raises 0.7.0's alarm again.
- A fall of trust in a lost last write came back only if the dossier was still in that region. 0.7.0 followed it to its holder.
- A dossier that was weeks old gave a new flag a low serial, and a row with 16 later closings dropped that flag with no decision.
- Under format 5, a vouch from a tool of 0.7.0 forgave losses that nothing had allowed for.
- A leader of 0.7.0 took a returning flag without its record.
- Under format 5, a later withdrawal hid one that a restore had lost, and nodes of the two releases could keep different cluster files.

## Not read

The contents of the frozen files and the script that makes them; `spec/panel.pml`; the learned judge; most tests that are wholly new; the second signature over names, beyond one pass; and the product code of the console's pages, maps, diagnosis, `drive` and the engine's stages.
