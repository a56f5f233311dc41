# The tests that were changed after 0.4.0

A reviewer who wrote none of the changes read every line that was removed from a test of 0.4.0, and compared each newer live test with its first version. Of newer unit tests, only the removed assertions were read.

## Changed tests

| change | verdict |
| --- | --- |
| A trial accepts `drive`'s "The log lacks" after a cut of over 3 s, and holes under 2 s at a change of leader on a wired cluster | As strict, and right. 0.4.0's `drive` lost the same scenes and exited with 0. The loss is now bounded, and any other fails the test |
| The test of fronts waits 0.5 s for a leader to strike | Right. It used to crash if it looked during a handover. The time of the strike is still what it measures from |
| The sleeping leader's test waits longer for the follower | Stricter, since it used to skip. It could pass with no answer from the leader, and now asks for one |
| G5's rates are equal within 1e-6 | Looser than it need be. They are now equal within four units of rounding |
| XO4's copying over the folders, and XO10's new library against 0.3.0, are dropped | Narrower, and right: the documented steps no longer lead there, and both failed aloud. What the steps say in their place had no test, and the way back now ends with a served vehicle |
| Three assertions on the fleet's clock | As strict. Only arguments changed, to an exact leader and no echo, which is what they meant before |
| `isinf(time_s(2))` became `isinf(time_s(3))` | Stricter, since better odds must also fail to convict |
| YC2's change in tests/region | It only adds a test |
| **A lie under a bridge may take as long as it does with no bridge** | **Looser.** It hid [BK3](bugs/BK3-a-person-called-a-car.md). All are held to 3 s again |
| A lone follower serves for 4.5 s, where it was 10 and 17 s, and a stopped member must have said farewell | Right for the lease, which ended wrong scenes at that cost. The tests also ask for silence afterwards |
| Restarted clients meet an old disk and not lone followers, and a shared frame file is checked by each run's first frame | As strict. The first still proves that a lower frame was offered, and within a run frames rise anyway |
| A second clear is refused only from another operator; blank disks may be vouched for; an old database beside a later log is converted | Right. Each behaviour changed on purpose, and has a test of its own |
| The store's working files, the archive's bound, the reach of long sensors, the mesh's refusals | Right. Each follows a mechanism that was replaced, and asks as much of the new one. The region that is out of reach now lies at 700 m, not 560 m |
| The simulator asks for a quorum's word within 250 ms and a commit within 750 ms, where it asked for a commit within 250 ms | Looser on the commit, and right: no promise names that time, and the rules on old weights and on using only what is committed are unchanged. It takes the quorum's time from the leader, and checks it only against the successor's start |
| YC0's expected failure now demands the mark | Right. A source that is over 100 ms behind must mark scenes, so it had asked for a wrong answer. Only the benchmark shows the rate |
| G2's expected failure now accepts a refusal | Right, and as strict as can be met. The far scenes still lack the object with no mark, and the vehicle gets no scenes meanwhile |
| `drive`, `record`, `replay`, `flags`, and 95% of hidden trucks | Stricter |

## Later changes

A second reader, who wrote none of them, checked these.

| change | verdict |
| --- | --- |
| `Handoff.ASlowSendersWeightLapsesWhereItsDossierHasLeft` cuts the new holder off (0a264da) | Right, since that holder now renews the vote. The limit is the same, and the old region still may not renew it. It could have passed on a vote that was gone, and now asks that the report still stands |
| test_start.py asks that the drawing is over when the node leads, not when it serves (c609755) | Right, and as strict on leading. It also asks that a thread ended in between. It has one node, since one of three can't lead. It does not show that the node follows meanwhile |
| The premises of 73fb04d | Stricter. Every old assertion is kept, and the three tests that moved are unchanged |
| 9cf62e2 | Stricter. Five expected failures became plain tests with the same bodies and limits |
| **1ee6e90 removed `test_a_car_that_one_calls_a_truck_may_be_hidden_by_cars`** | **Looser.** Nothing took its place, the rule is still documented, and the test passes. It is back. The commit's other changes are stricter: 3 s under a bridge for all, and one expected failure fewer |
| test_new_fleet.py expects seven enrolments, not six (0c57cc6) | Right, since the audit now has `drive`'s. Stricter, since it also names all seven |
| L9's expected failure became `FramesDoNotGoBackAfterARunThatLeftNoTrace` (320bb79) | Right, and as strict. The frames and the assertion are the same, and it offers the old frame for a whole lease, not for 0.3 s. It tells the client of the boot, which the old test only assumed. It and the live test fail with the fix taken out. No test checks the date that is read from `/dev/shm`, since the live one has two nodes |
| 3adb366 | It changes no test |
| 3fd73a0 | Stricter. Two expected failures became plain tests with the same bodies. The part of G19 that is left has a new one |
| `IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip` takes a slipping vehicle of a slipping make for its cautious case (7633642) | Right, and stricter. That is the same 2.7 s, and the three old assertions stand. The unknown make is quicker on purpose, and is pinned both ways |
| `AnUnknownSpeedIsNoFastPassing` has a truck that moves (95eb1d2) | Stricter. It fails if the pose takes the unknown speed for a real one |
| **`ComesToTheSameTrustThroughTakeoversAtAnyReports` begins with the truck listed (ecb84a4)** | **Looser.** The old looks did contradict themselves, but no run now has a truck that is first listed near a takeover. With truthful looks from an empty start, seed 44 fails, which is [GT4](bugs/GT4-two-takeovers-lose-a-vanishing.md). The test now has that reader's form, and GT4 is fixed |
| The pinned seeds 6594 and 3132 became two tests of the tracker (BR7, BR8) | Right, since the new mix of stories makes them other runs. Narrower: each tests the cause and no whole run. The referee's two rules are unchanged |
| `LoneFastClock` replaces DC1's expected failure | Stricter: exactly one truck, within 1 m, at three rates and three steps, and delays too. The truck is slower, at 20 m/s for 25, but the old body also passes |
| The simulator asks for a commit within 250 ms unless something was held up | Stricter than 750 ms throughout. A wait of 10 ms on any machine restores that, so it bites only in calm stretches. The marks after a takeover and the dating by sending are new demands |
| Storms are 51% of seeds, not 56%, beside two new stories | As strict, since `ctest` runs 1,400 seeds, with about 714 storms for 672. Two planted bugs take out more than before, and `region_test` keeps their old forms |
| DC2's and DC3's expected failures in hearing_test.cpp | Stricter. The old cases are among the new, trust is checked every round and against 0.9, and the old bodies pass |
| CR3's and CJ3's expected failures became plain tests | As strict or stricter. CR3's now asks for the alarm, no weight, and the flag after one vouch |
| Shared set-ups in old_copies_test.cpp, test_old_disks.py, test_names.py, test_lone_sightings.py and status_test.cpp, and FL1's threads that end | As strict. The steps and assertions are the same, and the vouched quorum's test gains slow answers |

## Tests that could pass on nothing

These asserted only that something bad was absent, and their controls no longer ran. Each now has a premise.

- In test_cut_neighbours.py, test_cut_witnesses.py and test_missing_votes.py, the object must be in the scenes, the honest vehicle must have weight to the end, and the liar's trust must have fallen. The two yards run their controls again.
- The slow clocks' tests need a fresh scene, the lost feed's a served second, and the long outage's a catch.
- One case did pass on nothing. A liar whose dates run backwards through a restart is never caught, because its reports are refused as late. The test now says that it has no weight.

Five files skip a test if a busy machine makes its fault late. That hides nothing on a quiet one.

## Tests that failed now and then

They were repeated on two or three cores that other clusters shared, at a load of 15 to 60 on 32 cores.

| test | failed | cause |
| --- | --- | --- |
| `lent_every_block` | 2 of 12, and 0 of 8 after the fix | [BK1](bugs/BK1-a-refused-loan-waits-for-a-bulletin.md) |
| `follower_left_alone` | 0 of 60, and 2 of 7 with a planted stall | [BK4](bugs/BK4-a-stall-leaves-a-follower-no-loan.md) |
| `killed_stopped_and_paused` | 0 of 61, and 0 of 7 with a planted stall | not found |
| a crowd's fronts, `blanked` | 2 of 17 | Starvation: six one-core nodes shared two cores with three other clusters. Every promise held, and the share of fresh scenes fell short. In the run that was traced, each stale scene was truly late, and as many came after the fault had ended |
| a crowd's random faults | 0 of 28, over ten seeds | The lost belief did not come again. It may have been [G8](bugs/G8-fresh-seeds-fail.md), whose fix came during these runs |
| `half_the_processor` | 2 of 20 | [BK2](bugs/BK2-a-late-catch-in-overload.md), which is mended in part |

## The judge's tests for misses, without their fixes

Each rule for misses that gained a unit test after d552675 was taken out, or made to hold always, one at a time. Twelve of thirteen such changes failed the test that is named for the rule.
Nothing failed when the trees were allowed to slow a truck in plain view, so `TakesNoLongerOverAStandingTruckThatWasNeverListedIfTheMakeSlips` was added for that.
