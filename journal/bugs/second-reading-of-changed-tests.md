# A second reading of the changed tests

A reader who wrote none of them went through the changes to existing tests and checkers, from 388f49d4 to 27346c8a, in `tests`, `bench` and `src/lab/check`.
That is every file that lost a line, and about half of those that only gained some. Verdicts come from reading, unless a row says "run". No C++ test and no cluster was run.

## Looser than a fix needs

| test | change | what is lost, and what would mend it |
| --- | --- | --- |
| `LateCatches.VehiclesOnTrialThatFallSilent…` | The silent cars stay in the street. They used to vanish. | An expected failure became a pass on an easier street. Its author puts the old street at 2.8 s: inside the promise, but over the test's 2.7. Keep that street too, with 3 s. |
| test_faults: `…leader_left_alone…` | It skips if the fault came over 50 ms late. | The promises are still checked, and CI allows only two such skips in a run. But both checks of the lease are dropped, where windows that count from after the signals would keep most of them. |
| `SlowCommits.ACrashLosesAboutOneRound…` | It applies a draft by hand. | The limit is the same, but the draft is made at the instant of the crash, so this shows only what a draft holds. The new `Scripted.ALeadersCrashOnSlowDisks…` covers sending it, with 200 ms for 150, and follows an honest car because a liar failed on one seed of 8. That case needs an expected failure. |
| `trust_rose` in `check` | It starts afresh when the lie's object changes. | The rule is new, so nothing of 0.6.0's is lost. But a liar that changes object can regain trust while it lies in every step, and `check` is silent. It was narrowed because it fired. It also ignores rises until trust has fallen under 0.75. Count such rises apart. |
| test_failing_radios (RC6 to RC9), `…stopped_region_far_away…` (RB4) | They lost their controls when they became plain tests. | Little: triggers and assertions are the same. The controls of RC8 and RC9 were faults of their own (one outage, with no restart), and should come back. |

## Looser, but forced by a right fix

| test | change | why |
| --- | --- | --- |
| test_cut_neighbours, test_cut_witnesses: `…honest_vehicle_flagged` | The honest vehicle may have null trust to the end. | A run at its limit in doubt takes the weight (issue 40, item 5). The added "never under 0.5" only repeats `caught()`. Neither test heals the cut to see the weight return. `ParkingTest.IfTheyTurnUp…` does, as a unit test. |
| `Starved.ListingTheObjectInDoubt…` | A car stands beyond the cut. | With nobody there, the same item demands a flag. But `is_caught` now takes null for "not caught", where it threw, so this test's one `EXPECT_FALSE` also passes if the vehicle has no weight. It should say which it expects. |
| `HearingTest.SlowVehiclesThatAreTooFew…` | It waits 11 s, and not 2. | Three that have just left look like three whose radio is out. A new test keeps the old street, and demands "verified" within 1.3 s, where it was 0.3. |
| test_false_dates, test_levels, test_rules_trust, test_visibility | "Refuted" became `denies`. | Only those that are seen to detect people may refute one (issue 39, item 3). Run: the 24 old cases all give "unverified". **Tightened:** each street is now also played with real people, and must give "refuted" over the old span. Run twice, and passed. |
| `EngineTest.APhantomIsShown…`, `RobustnessTest.APhantomThatClaimsASpeed…`, `DoubtTest.NorDoesOneThatKeepsTooFew…` | A real person comes before "refuted" is demanded. | The same rule. Both states are asserted. |
| `Speaking.AFloodOfStrangers…` | 4,000 are accepted, and not 400. | The product's allowance is ten times larger, to carry a gateway's 1,000 strangers. The count is exact and the flood of 5,000 still exhausts it. This test does not show what so large a flood costs a lane. |
| bench/instructions/limits.toml | 400,000 to 440,000, and 545,000 to 575,000. | The cost of the fixes. The limits are about 3% above the counts, as before. |

## As strict, or stricter

| test | why |
| --- | --- |
| bench/faults/lineage.cpp | It accepts one more state, at a takeover alone: a draft that a leader was seen to make, on a proposal that is or builds on the last commit. That must still be on a quorum's disks. |
| `Starved.ALieIsCaught…`, and the other positive uses of `is_caught` | Null still fails them. The extra 500 ms is gone. |
| test_borne_out_clients | The default changed. Default and declining are tested in Python, and default and asking in C. |
| forms_test | Its objects are borne out, and a new test covers all 16 combinations. |
| test_motion, overtaken reports | A trust under 0.5 is now allowed, but the liar must be accused and nobody else. Run. |
| commit_test, narrow_link_test | Less traffic is demanded. Random bytes keep the copy large, now that equal slices are sent once. |
| test_after_operators | It demanded that given-up copies serve, which was the bug (AO5). It now demands that they do not. Its last assertion is the same. |
| self_check_test | Passing takes more catches. Driving time keeps its tolerance. Its expected value now comes from the product's `DrivingTime`, which a new test pins to fixed numbers. |
| scripted_test | The lease is a literal, and a check that was empty for two members in three now applies. |
| admission_test | Fingerprint 0 marks a gateway's copy, so the test uses 2. The contents still differ, and the verdicts are the same. |
| unbound_test, test_erasure, test_lost_dossiers | Each pins a new answer as exactly: a flood marks scenes, a flag with no record is listed, and a flagged vehicle can be restored and keeps its flag. |
| `StrangersTest.*`, test_store | They gain a bystander, without which "never refuted" would be empty, and a case that demands both liars. |
| outage_test, junction.cpp | Lost reports now leave gaps in their numbers (issue 39, item 4). |
| test_upgrade | Two tests of the change to format 5 are limited to releases before 0.6. |
| orange-json.jsonl | Angles were rewritten by hand to count from north, as its README says, and `meaning` is the same. For that field it is no independent evidence. |
| ledger_test, cross_check_test, test_clear_views, test_open_rates, test_open_records, test_shared_errors_among_decks, test_visibility's Q3 | Expected failures became plain tests, in the same streets. |
| promises.py, lateness.py, open_bug.py | They gain checks. |

## After 27346c8a

Only these two were judged. Both tests are new since 0.6.0.

| test | verdict |
| --- | --- |
| test_plain_lies: `…long_phantom_reaches_into_view` | It is an expected failure again, in the same street. JA15's fix caused a crash and was undone. |
| `NodesClock.FollowsOnlyAMajority` | Looser in one case, by a change of rule (4e3d19e0). Two idle nodes with wrong clocks used to lose to one with vehicles. That check is gone, and one that a lone answer is not followed has its place. |

After this reading, test_failing_radios.py and RB4's test got their controls back, and the lone leader's test checks that its lease ends even when the fault came late.

Later still, the rest of the first table was mended. The street whose silent cars vanish is back, with 3 s. `SlowCommits` crashes a round after its last draft, and `Scripted` follows the liar too, with an expected failure
for a crash just after its flag. `check` counts the other rises of a liar's trust apart. The `Starved` test demands a weight. The two tests of cuts heal them and see the weight return, which found [CK1](CK1-a-long-cut-flags-an-honest-vehicle.md).
