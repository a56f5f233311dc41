# A fourth reading of the changed tests

Four checks had been loosened, and nobody else had confirmed or restored them. A reader who wrote none of them read and ran each. [The third reading](third-reading-of-changed-tests.md) named three.
Its other looser test, test_unbound_records, had its assertion restored in 65b322b3.

| check | verdict | now |
| --- | --- | --- |
| `phantom_verified` (FA14) | **Too loose.** The reason is right: three groups that list one spot send the reports of a real thing, so 0.6.0's rule asks what no product can do. But a lister of the liar's own group counted as another witness, and the excused scenes were counted nowhere. | Liars and honest listers are counted together, by group. Excused scenes are in `seconded_phantoms_verified`, and `check` prints them and the colluders'. Three colluders of under three groups are a breach too, which is stricter than 0.6.0. |
| test_prove's expected failure (G10) | **Too loose.** Any finding passed for G10. | Late trucks and phantoms must be the only findings, at 90% or more, and the make must stay on trial with the default model. |
| Holes in a live log (CK9) | **Right, but for one case.** A hole must be in both the object's segment and the answering one, and no log can say what such scenes had. But the span that was searched ended 280 ms after the report's *date*. For a report that came older than that it was empty, so a log with no hole excused every missing object. | The span lasts at least 200 ms from the report's arrival. |
| `Refill`, 2.5 times (SA9) | **Not forced on every product.** Half of the line is spare, so 2 times and the test's 5 s of slack can be met. It is the cost of pacing. Nor does 2.5 hold beyond the test's own seed. | The plain tests keep their seed and 2.5. The first limit, 2, is back as an expected failure. |

## What was run

- **`VerifiedPhantom`** in tests/check/promises_test.cpp. With each liar counted as a group of its own, as before, three of its six fail.
- **test_prove,** for the first time since it was marked, in 13 minutes on six cores. It caught 96.4% of hidden trucks, 95.1% of phantoms and 99.3% of moved cars in time, and accused 1.3%. So G10 was its only finding.
  The floor of 90% was added after that run. A fast test shows that other findings are refused.
- **`HoleInALiveLog`.** CK9's first form fails the test of an object on the next segment. A form that takes any segment's hole fails the test of the vehicle's own. The form of 02d3a941 fails the test of an old report.
- **`Refill`,** on seeds 0 to 3. Beyond its 5 s, a refill took 2.2, 2.0, 4.0 and 3.4 times what its bytes need through short buffers, and 2.0, 1.9, 3.1 and 3.0 through long ones. Every scene stayed fresh.
  Seeds 4 and 5 were run against 2.5 alone, and the second failed. So a change that only makes seed 0 another story may fail these tests, and SA9 is then the cause.

## Open bugs that had no test

Each now has a strict expected failure with a control. All were still true.

| bug | test | what it showed |
| --- | --- | --- |
| FA13 | tests/live/test_open_wrong_scenes.py | Four scenes, and not one, if the tractor comes first in its witnesses' lists. |
| FA12 | the same | With 0.3 m of noise, one that sees only a neighbour 1 m off gets her verified in 40 scenes of 45. |
| SG1 | the same | Two liars that move a person by 1.1 or by 6 m go unflagged before four witnesses. One that moves her by 6 m is caught in 2.4 s. 0.6.0 frees two at 6 m too. |
| NA8, twice; JA15; JG1; JG4; JG5 | tests/live/test_open_costs_of_sparing.py | As their entries say. A hopping phantom takes 7.2 and 9.3 s from a sensor that slips, and 4.2 and 5.2 from another. |
| The yard's liars | tests/live/test_open_crowds.py | In a yard of 140, 41% of hiders are caught in time. With one make and no people, all 20 are. |
| FA15 | the same | Two tracks for 1.5 s, one of them unverified. The control's last 0.5 s. |
| TB1 | the same | Six firm beliefs are lost in three runs of `takeover_beliefs`, and none in a thin crowd. |
| RA2's three hiders; KO1's cost | tests/region/open_costs_test.cpp | As their entries say. |
| Z6, both halves | tests/region/long_stalls_test.cpp | A hider is believed for 3.5 s, against 1.6. A flickering person raises a flag in 11 seeds of 20, where the entry had 2 of 10. |
| SA9's two that fetch | tests/faults/catching_up_test.cpp | Of 45 s, 13 have under 90% fresh scenes, and none if there is nothing to fetch. On so narrow a line, one that fetches disturbs a few too. |
| Z11's saved bytes | `SavedInRounds` in tests/host/overload_test.cpp | It had an expected failure, but no control, and nothing showed the rise since 0.6.0. The ceiling went from 5 to 4.6. |

## Later changes

Another reader, who wrote none of these, compared them with 65b322b3. Of these checks, only `states` was there then.

| change | verdict |
| --- | --- |
| test_ends_of_trucks.py (fe9acc73) | **Looser than the commit before, as far as RW2's fix forces.** Two plain cases are now strict expected failures, on the same streets and assertions, and both do fail. Each has a control, and the README lists the cost under JH1. |
| RW1 to RW3, and the hider in test_open_remainders.py (fe9acc73) | **Stricter.** Four expected failures are plain tests, and pass. |
| archive_test.cpp and VW3's test (392f2c94) | **Forced by undoing KH4's fix.** archive.cpp is as at 65b322b3. KH4's test is a strict expected failure. Its check of the extent went, which that bug fails too, and a control came. VW3's test is plain. |
| shadows_test.cpp (130cba2a) | **Forced by the undoing.** The test that went asserted the rule that was undone, and the other is as before 769e9cb8. The hider that this frees has VH2's expected failure. |
| `states` in tests/live/liars.py | **Slightly looser than at 65b322b3.** It demanded exit code 0, and now takes 1 if the answer has `lost_records`, which KH1 forces under the alarm. But every caller gets that leave, also where no alarm is due. The alarm passed unnoticed before too, and a silent region still fails. |
| `ReceiptBooks.NorIfItLostNothing` | **Reversed, not loosened.** It was newer than 65b322b3. Its successor demands an exact count after the same vouches. OJ4 shows that the old demand gave a liar weight, and records the cost. Two other tests still demand no needless alarm. |

The tests of the first two rows and VH2's were run, and so were the `ReceiptBooks`. The others were only read.
