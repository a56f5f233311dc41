# G8: some fresh seeds of the fault simulator fail

Known since 0.4.0, where 2 or 3 seeds in 100,000 [failed](../rare-faults-in-fresh-seeds.md). **Mended,** as is a seed with another cause, [BK5](BK5-a-first-scene-without-the-believed-track.md).

**The old seeds.** The simulator now draws other faults, so they play other runs. Seed 42082685 flagged an honest car, and nothing shows whether that is mended.

**Fresh seeds.** At f1bc17c, the 3,000 seeds from 50000000 passed. Of the next 12,000, six failed: 50005692, 50007924, 50008060, 50010280, 50011024 and 50013082.
In each, a fresh scene had the truck 3.9 to 5.1 m out. That is over today's bound of 3.6 m, and within 0.4.0's 7 m.

**How it shows.** Three other seeds that broke this rule were traced. Just after a takeover, and after a slow uplink, a scene that is marked truncated has two trucks. One is believed in, has
no witness, and is about a third of a second behind the real one.

A script shows it far more often. Every node stops, the uplink is 400 to 450 ms slow for under a second, and every node stops again. Of 1,600 such runs, 11 misplaced
the truck, and 26 broke another rule, "no lost belief": its existence fell from about 0.95 to 0.5 or less. With no slow uplink, none broke a rule.

**Causes.** A node that has just started can't tell a late report from a fast clock of its own, and takes a first report with no echo to be prompt. A straggler then puts its objects 5 m behind.
Tracing each failing seed showed five ways in which that, or its like, got past the marks or cost a belief.

| cause | fix |
| --- | --- |
| The guess is bounded by the last leader's save, but only if that leader's clock was confirmed | A save has the latest time that is known to have come, whoever learnt it. A lane that is not attested sends it to its neighbours too |
| A neighbour checked a view's age only if the sender was still unconfirmed when the batch left | Each view and stray says whether its own age was a guess |
| A new leader inherited misplaced tracks, and not the marks that went with them | The save says for how much longer they must be marked |
| A slow clock took a straggler for a fresh one, though the save showed that the clock was slow | The bound now ages reports in both directions |
| With no fault of clocks, the standing sighting of a vehicle that had fallen silent held a track on a straight line for a second, against fresh ones. Neither had weight | An overdue sighting's weight is divided by 16 |

The script above then passed 6,000 runs. Of 30,000 seeds from 50000000, three failed before the last two fixes. After them, 8,000 from 70000000 passed, and so did 8,000 with `--strain`. No bound was changed.

**The last case.** If the outages since the last confirmed clock add up to the uplink's delay, the bound says nothing. The straggler drags the believed track back, and the true sightings begin another, at the prior.
Those scenes were stale, and the belief was earned again in a few rounds. It was 1 of the 30,000 seeds.

Making no guess without an echo was tried. It ends this case and opens its mirror: with a clock 100 to 480 ms fast at a restart, 14 of 400 runs lost a belief, where none had. The two look the same until the
first echo.

They need not be told apart. Two reports' dates say how far apart they are, whatever the node's clock says, and the fault was that each report had a guess of its own while the tracks stayed where they were.
Now a region remembers the time line of its last report, or of the clock that aged its inherited tracks. When a report is aged by a time line that is 60 to 560 ms away, every track and vote is moved onto it first.
That happens only while a clock is unconfirmed or the scenes are marked for their time, so the truck may still jump 5 m in stale scenes, but it keeps its track.

| script, 2,000 seeds each | beliefs lost before | after |
| --- | --- | --- |
| an outage of 400 ms, an uplink delay of 400 to 450 ms, and a second restart | 19 | 0 |
| the same with outages of 20 to 600 ms and delays of 200 to 480 ms | 6 | 0 |
| clocks 100 to 480 ms fast, with the delay or without | 0 | 0 |

The first form broke another rule in 1 of 30,000 seeds, 50018853. A node with a fast clock misaged a confirmed neighbour's view, and moved its tracks to match. Its clock was then confirmed with nothing marked, so
the tracks stayed 5.8 m out in fresh scenes. Each move now counts as a report on that time line, so scenes are marked and the tracks come back if it proves wrong.

Dating the saved tracks by their own time line was built too. It changed no result, since the next leader dates such tracks by the traffic, and was removed.
After that, 20,000 seeds from 50000000 had one failure, which is BK5. Seed 50018853 passes on the commit where it failed.
A postdated report under an unconfirmed clock moves nothing, since the clock may be slow or the vehicle's fast. The cost on a report's path is a subtraction, two comparisons and a look at whether the clock is confirmed.

**Tests.** `TwoRestarts` in tests/faults/time_test.cpp, `FleetClockTest.NorIsItTakenForFreshByAClockThatASaveShowsToBeSlow` and `Silence.AnOverdueSightingDoesNotHoldATrackFromAFreshOne`.
The last case has `GuessedAges` in tests/region/guessed_ages_test.cpp, and `TwoRestarts.NorIfTheFirstOutageIsAsLongAsTheDelay`, which plays 500 seeds of its script.
