# A third reading of the changed tests

A reader who wrote none of them went through the changes from 75a7cb21 to 844e4088: every older file of `tests`, `bench` and `src/lab/check` that lost a line, and the lines that newer tests have lost since they were written.
`spec`, `.ci` and `scripts` did not change. Verdicts come from reading, unless a row says "run". No C++ test and no cluster was run.

## Looser than a fix needs

| test | change | what is lost, and what would mend it |
| --- | --- | --- |
| test_spared_witnesses: `…may_lose_a_far_truck…`, `…may_misplace_a_person…` (new) | Both were deleted when their allowances were undone (JG2, JG5). | The undoing was right. But three of their five cases demanded a catch, and had no reason to go. The other two show an honest sensor that is accused again, and should be expected failures. |
| test_parties: `…lorry_is_shown_where_it_is…` (new, FA13) | "Verified" is demanded in one scene, and not in all from 2 s. One misplaced box is allowed. | Its author's list of changed tests lacks this. Run: the old assertions fail in one scene of 35, at 2.08 s, in one case of three. Demand "verified" in all from 2.2 s. That one scene is a wrong answer with no expected failure and no known issue. |
| test_unbound_records (new) | `and not people_in(log)` is gone. | Not listed either. Nothing now looks at whether `drive` shows unbound senders' objects. The play's last rumours were in the way, so let them lapse first, or skip the first seconds. |
| `Refill` (new, SA9) | A refill may take 4 times what its bytes need, and not 2. | Pacing turned both tests red, so some rise was forced. But by their author a refill takes 13.0 s, and the limit went from 12.6 to 20. About 2.5 times would do. |
| `phantom_verified` in `check` (FA14) | It is no breach if the liars and the honest listers within 1.25 m are three. | The reason is right. But these cases are counted nowhere, as three colluders' are, and a lister of the liar's own group counts as another witness. Count them apart, and count groups. |
| test_prove: `…sound_make_is_admitted…` | It became a strict expected failure (G10). | It does show a known issue, and CI never ran it. But any finding now passes for G10. `require` that late catches are the only one. It has not been run since it was marked. |

## Looser, but forced by a right fix

| test | change | why |
| --- | --- | --- |
| test_open_core_faults: the train (new, RF1) | Refusing the reports passes too. | No node beyond the cut can know of the train. It asks for 35 refusals where about 40 reports list it, and does not ask whose they are. `Reach.SoIsOneThatListsATrain…` demands that none is answered. |
| docs/promises.md, promise 3 | A report may be refused if an object *reaches* beyond 300 m, and not only its centre. | It is weaker. It trades a wrong scene for a refusal, which belongs among the costs. |
| docs/privacy.md | An erased vehicle's open flags keep "no place but the region that stores them". After a late cluster file, closed flags' outcomes need another `erase`. | The first corrects a sentence that was too strong. The second limits a new promise, since closed flags' outcomes used to stay in every case. |

## As strict, or stricter

| test | why |
| --- | --- |
| `forget_receipts`, in six live files | It takes a witness of the loss away, so the old streets stay as hard. No assertion changed. Z7's expected failure gained a control. |
| L5's two expected failures | They demanded an alarm. The same losses are staged, and the write itself must come back. The rig has its own salvage, and salvage_test and last_write_test have the product's. |
| `CrossCheckTest.AHolderThatHasGoneBackLearns…` | It looked for no stamp after 2 s. It now demands the flagged stamp, and the old weight in no scene. Reports begin 200 ms later. |
| `OldCopyTest`'s helper | Its home no longer counts as restarted. A new test keeps the old staging, and demands a refusal with nothing audited. |
| test_cut_neighbours, test_cut_witnesses | They judge the same seconds of the cut, then heal it and demand the weight back. The follower's cut is 8.5 s and not 11, but the old test threw the rest away. At 11 s it fails (CK1), which only a unit test shows. |
| test_backhaul | The limits and the watched seconds are the same. The slow case drives on afterwards. |
| `LateCatches`, `SlowCommits`, `Starved`, `Scripted`, `trust_rose` | They mend what the [second reading](second-reading-of-changed-tests.md) asked for. No limit rose, and no breach is dropped. |
| The fault simulator | Every seed is another story now, with the same counts and limits. The failure that this first brought was fixed (VX9). The extra 5 s for a catch is for `--sparse` alone, which is new, and has an expected failure. |
| test_open_rates: `fine` | It was plain for half an hour, and is an expected failure again, as at 75a7cb21, with the same bound. |
| The rest | Marks were removed from the same streets, cases were added, or a test moved (NT3). The rig now fails a test in which a node crashed. |

No expected failure is non-strict: the last, JE6's, is a plain test. The only new skips are `give_up`s, one of them in an old test (test_cut_witnesses). CI still allows two in a run.

## Claims that no product can do better

| claim | verdict |
| --- | --- |
| JD7 | **It does not hold for the expected failure's street.** In test_parties all three stand in line with the two people, so each hides the other. In test_open_verdict_fixes the two witnesses stand to the side. Run: both would see both people, and the camera would see the nearer, which is the one that it does not list. So two people would send other reports there. The proof covers witnesses in line, and the rest is an open bug. The README says too much. |
| NA7, `CASE=person` | **In part.** The equal recordings have a person who is there from the start. In the script she appears at 5 s, on open ground that both listers had reported empty. An honest twin needs both to miss her until the same instant, and no test builds that. So inventors who begin with their first report can't be caught, but the script's are not shown to be safe from every judge. |
| clear_view_liars, "never lists" | **It holds for the five pedestrian cells, on a premise:** that a sensor which lists no person at all is honest. The simulator's radar only misses standing people five times as often, and gives no boxes. The five cyclist cells need a sensor that lists no rider at 12 m, which no test builds and no make has. Sparing these is a defensible choice. An enrolment that named a sensor's classes would end it, and help NA7 too. |
| The two tests that now end test_identical_recordings | They hold: the recordings are equal. They too need witnesses that lack a thing in plain view. |
| Z14 | It holds for five members that commit on three, with one old disk. The 39% and the 1.5% are right. Six or seven members would mend it, as the entry says, so it is a choice of cost. It costs service, and no data. |
| XO9 | It holds for what is left, given that a revoked key is never heard and that safety rests on no clock. |
| L7 | It holds while nothing crosses the cut. For the vouched side it is a choice, as the entry says. |
| SA4's window | It holds: the log is, byte for byte, an honest one with one more entry. Going back to 0.6.0 opens the window again. The expected failure shows the believed forgery, and not the store that is set aside. |

## After this reading

test_spared_witnesses has its five cases back, two as expected failures. The lorry must be verified in every scene from 2.2 s, and a refill may take 2.5 times what its bytes need. The README no longer says that JD7 can't be mended. The other three looser tests are as they were.
