# DC2: after a takeover, a phantom is verified before its slow deniers have reported

Found by a tester of the last changes. It is what the fix of [BR1](BR1-a-phantom-is-verified-before-its-deniers-report.md) leaves.

**The promise.** A restart never makes an answer wrong, and colluders deceive only where they outnumber the honest witnesses.

**How it showed.** Three liars at 10 Hz invent a pedestrian before five honest vehicles at 1 Hz, all in one region. The leader is stopped with SIGTERM, or killed, 0.1 to 0.15 s later.
The new leader's fresh scenes show the phantom as verified for about 0.2 s. They are marked truncated, and not degraded. That was so in 6 of 21 tries, and in none of 15 with no fault.

**Cause,** from reading. `Tracker::restore` clears the hearings, and a restored track has nobody yet to speak. The absentees should cover that, but `add_silent` counts a vehicle only once it is overdue.
One that reported just before the takeover has no vote at the new leader, and is not missing either until `kOverdueAfter` has passed. That is safe only for a vehicle at 10 Hz.

**To repeat.** On five nodes, park five honest vehicles within 35 m of a spot, and let them report in the same tenth of each second. Let three fresh vehicles report for 3 s and then all list a pedestrian there.
Stop and start the leader 0.1 s later, and read a liar's scenes. Repeat at random phases: it shows when the honest ones had reported just before the lie.

**Fix.** Every vehicle that was reporting before a takeover counts as missing until the new leader has judged a report of it. An unjudged report denies nothing, so it no longer ends that.

A sweep of rates, phases, link delays and outages then showed five more ways to end a hearing early. The first three need no fault.

| cause | fix |
| --- | --- |
| A vote on a track that had ended passed for a vote on the next track in its slot | The generations are compared |
| Liars that fell silent while the deniers reported came back to no hearing, since their lapsed votes were still on file. Nor did a restored track get one | A track that has been gone for 350 ms is heard anew, unless its sender's votes still stand |
| On a link of 70 to 110 ms, votes have weight in some rounds only. The hearing left them out while they had none, and the doubt left them out until the whole batch was late | Both count them |
| A denier's old miss counted as its say, though its next view, already on its way, lacked it | It counts as yet to speak too |
| A neighbour's new leader had lost the views that told of the track, so its vehicles cast no miss | Its first batch reopens the hearings, and those of the tracks that its vehicles denied |

**Cost.** After a takeover, objects among many vehicles are verified up to one of their intervals later, next door too.

**Tests.** `ATakeoverEndsNoHearing` and the two tests after it in tests/region/hearing_test.cpp, and `ALinkThatIsJustTooSlowForVotesEndsNoHearing`.
