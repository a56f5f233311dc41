# When a scene may call itself whole

## The problem

Promise 3 lets a scene lack a reported object only if it is marked truncated. Three gaps were known. A view held up for 275 ms left an object
out of an unmarked scene in the live campaign. A link that was cut while idle was never missed. And a leader marked nothing for a newcomer whom a
cut-off follower answered. All three came of guessing from silence, which can't tell a quiet neighbour from a lost one.

## Options

| option | what it leaves | cost |
| --- | --- | --- |
| mark after 300 ms of silence, unless an empty batch ended the views (to b32936d) | the three gaps | none |
| send that empty batch sooner (not built) | the idle link, and the newcomer | marks in calm runs |
| **neighbours attest, every 60 ms, on the receiver's clock (dee39fd)** | 100 ms | below |

The pilot ran at 8e3edc4 and dee39fd alternately, four times each, on a 32-core AMD EPYC virtual machine (`scripts/bench --seed 5 --duration 8`).

| | before | attesting |
| --- | --- | --- |
| CPU a report on 8 nodes, µs | 98 to 108 | 92 to 104 |
| the same on 120 nodes | 202 to 218 | 198 to 214 |
| TCP segments of a whole run on 120 nodes, thousands | 410 to 417 | 428 to 437 |

We expected it to cost more. Most neighbours already exchange views more often than every 60 ms, so the extra batches go where there
is little else. With a quarter of the traffic, on 40 nodes, one run had 8% more segments than 0.2.0.

| healthy runs | scenes marked |
| --- | --- |
| 6 and 60 vehicles on 8 km, six nodes | 0 of 5,050, and 0 of 9,916 |
| the pilot's map with 700 and 1,000 vehicles, and cores to spare | 0 of 46,476, and 0 of 45,351 |
| 1,000 vehicles, with six or eight nodes on two cores | 0.4% and 1.0% |
| two nodes of four still at 0.1.0 or 0.2.0: 120 vehicles, and 6 | 0.1%, and 20% |

An old leader takes an attestation for views, and is likely to miss them for 30 s once they end. That errs on the safe side, so no code was added for it.

## The check that was missing

Those mends had scripted tests, and passed 20,000 seeds. That said nothing, as the fault simulator had no rule for dropped objects: all five
cars see the same things, so no one report is ever missed. With a cyclist that only one report has, 17 of 1,500 seeds failed.

| cause | mend |
| --- | --- |
| a leader marked its own scenes after a takeover, or for a silent member, and yet attested to its neighbours | it attests nothing meanwhile (e8d4f91) |
| a report that passed 500 ms of age on its way to a neighbour was dropped there | it is shown |
| a date once far ahead shut out later ones that were less so | such dates are forgotten on their own |
| a report dated before an accepted one is answered, but not fused | none. Showing it would let a liar place objects unjudged, by backdating. It is a stated limit |

The rule itself was wrong once: it took a leader's next block of frame numbers for another process.

Counting the marks found one more. With 58% of reports shed for overload, no scene was marked, since a shed report is not accepted. The
promise's wording allowed that and its purpose doesn't, so shedding now marks (2beeaf9).

## What it costs in a fault

A machine without power can't be told from one that is cut off and answering vehicles. So its regions and their neighbours are marked until it is
replaced, and a cluster of three has no whole scene meanwhile. That was once the reason not to do this. But a mark that is sometimes missing
tells a vehicle nothing, and a killed process, which is the common case, is known by its refused links. A time limit on standing in would bound
the marks, and would silence a region that has lost two machines.

## One mark

By 0.3.0 nine causes set the mark, through three timers. They are now one class, `Completeness`, kept for each source of reports: an instant up to
which all have come, and the last gap. The region's own vehicles are a source like any neighbour, and what it attests is that source's mark.

The mark excused everything, so a fault in a marked scene could not be seen. The checks now hold a marked scene to all that its own leader answered. That
needed the last row of the table above mended: a report dated before an accepted one now shows. The fear was a liar that backdates its phantom. Judging
such a report was worse, since its step in time is zero and it would have had weight. So it shows unjudged, and more than six at once, or one a second, cost the vehicle all its weight.

The share of marked scenes under faults did not fall, and is about 40% in the simulator's storms. Nearly all come from a member that is silent and may be
answering alone. The leader can't tell that from a dead machine, and the only ways to drop the mark are to stop lone followers from answering or to
leave their answers out of the promise. Neither was taken.

A region listened only to those whose tracked areas touched its roads, which is 80 m. An 80 m sensor sees into a 50 m scene margin from 130 m, and from 140 m with the
hysteresis, so the radius is now that.

With five members, the simulator found one more. A deposed leader that the new one ranked as a standby was not watched for silence, and answered a report while cut off. Every member now
counts until it has acknowledged that it is a standby.

A planned handover marks about 300 ms of scenes in its region and its neighbours, since the old leader's last reports are in no commit. On 4 km with a hot junction, seven moves for load marked 1.65% of a
14 s run, against none without the junction. A last commit that carries the neighbours' batch numbers would close that gap. It was not built.

## Marks with no fault

We logged the cause of each mark in the pilot, on 8 nodes for 11 s. Of 379, 285 were in the first half second, when 4,000 vehicles start at once and reports are
really shed. The other 94 came with the moves for load that follow. The machine was shared, and when it was starved, stalls marked 5%.

| change | gain alone |
| --- | --- |
| A leader that stops sends its last views, and a successor that follows at once attests from its start | In the simulator, a handover marked 7 to 10 scenes, and now at most 4, all its own region's |
| A member that was unheard at a takeover is looked at each turn, and not at the next commit | Up to 100 ms less of marks. Not measured alone |
| A region that wakes waits up to 40 ms for its neighbours | Its first scenes are whole. Seen in a region test only |

The region's own scenes still lack what only the old leader's last round heard, so they stay marked. Handing that over would need a log of every input since the last commit.

| one run each, after the first two changes, on a shared machine | whole run | after the 3 s warm-up |
| --- | --- | --- |
| the pilot, 8 nodes, 28 s | 0.04% | 0 of 98,443 |
| a crossing every 20 s, 8 nodes | 0.17% | 2 of 99,293 |
| the same on 120 nodes, with 14% of reports sent late for want of cores | 1.06% | 0.12% |
| the junction on 5 nodes, before the first change | 0 of 1,044 | |

## A successor's first answer

A leader that was cut off attested for 130 ms after its last commit, and a successor could answer after 50. Marking sooner alone can't close that, since a broken link
needs no wait. So a successor that has not heard from its predecessor, and doesn't know it to have stopped, cuts no frame until the attestation is out. Promises say when
each voter last had an Append. To keep that wait behind the usual takeover, the attestation is now 100 ms, and a pulse that left during a commit is followed sooner.

## Long sensors

Listening to all within 250 m would double most regions' neighbours, and passing doubt along through neighbours would spread calm marks. Neither was built. A region listens
as far as the longest enrolled range, and as far as its own vehicles claim, up to 300 m. That leaves a long sensor that is neither enrolled as such nor like any nearby.
