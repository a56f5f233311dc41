# Inheriting beliefs without the time of day

## The problem

A new leader carried the saved tracks forward by the time of day, and dropped them if they seemed old. So a wrong clock lost every belief, and so
did a bend during an outage. The fault simulator excused both. Without its excuses, 10 of 4,000 seeds failed.

## The choice

All tracks are kept (5fd9860). A sighting whose track has no evidence takes the belief of an unseen track of its family whose path leads there,
give or take 2 s. The time of day only says whether the saved places can be trusted. If not, the tracks count as long lost.

A belief taken from a long-lost track must be saved before it is used, or the next leader might not find the same way. The options, for the
300-vehicle intersection after a power cut (`bench/failover.py power`, six cuts each, on three cores of a shared AMD EPYC virtual machine):

| option | until every vehicle has a trusted scene: median, worst |
| --- | --- |
| drop old tracks (0.2.0) | 158, 169 ms |
| degrade the scenes until each such belief is saved (5fd9860) | 736, 750 ms |
| show the prior until it is saved (not built) | a wrong clock would again put a believed truck at the prior |
| **degrade only for a vehicle's first report, and show the prior for later finds (db8c96e)** | 280, 321 ms |

Five cars never showed the cost of the second. A crowd starts a track every few milliseconds, and many lie on some old track's path.

## Three more ways to lose a belief

Each gave the sightings to a twin at the prior.

| found by | cause | mend |
| --- | --- | --- |
| a region test with a late first report | a believed track was protected for three rounds, even if no report had come | until its vehicles are heard (28629bf) |
| live campaign, seed 0 | no takeover: after a degraded spell, the first vehicle to regain its weight gave the twin the only witness | a track whose votes have no weight is protected too (787a18e) |
| fault simulator, 1 seed of 12,000 | the twin had been saved, or began as an echo, so it was not new, and took no belief | any track without evidence may (db8c96e) |

The live case first looked like the checker's error, since the believed track was still in the scene. It had already been superseded, and was
only owed one more frame.

## Outages of 1.3 to 2 s

The simulator's one truck has no lane, and its referee follows a belief for only 350 ms. A live check of every object (`test_continuity.py`) failed in 9
of 10 seeds, for three reasons.

| seen | cause | mend |
| --- | --- | --- |
| a few cars of a lane at the prior | tracks over 1.3 s old were left where they were saved, so each car took the track of one ahead | carry them on for up to 2.3 s |
| all 39 objects at the prior | a paused leader woke, ended every track as unseen, and saved that for its successor | a leader whose lease has lapsed keeps tracks for 2.55 s |
| the same, in 1 seed of 9 after those mends | the vehicles stayed with the old leader, and the new one ended the tracks | so does one with a silent member, and restored tracks last 2.3 s from their save |

The price is that a clock which is 1 to 2 s fast now carries tracks too far. A right clock is the commoner case. Scenes are degraded until a moving
track that was carried over 1.3 s is saved again. Doing so for every long-lost track degraded nearly all first scenes, and two tests refused it.

## The last restored track

`test_random_faults_lose_nothing_that_should_carry_over` lost a truck's belief in two seeds of six. Dating goes on for several views, and moves every track that
is still restored. Once the cars had been found, the truck was the only one left. The hider's next view had no claim of it, so nothing supported the present
date, and the hider's own body on the truck's path pulled it 1.4 s back. A claim that lies on a track which has been found again now dates nothing.

## When the clocks are sure

The rewritten tracker dated inherited tracks by the traffic alone, within 5 s either way. That lost beliefs under right clocks, since in a lane every vehicle
is on the path of the rest. The live test of random faults failed in 3 of 4 seeds.

| found by | cause | mend |
| --- | --- | --- |
| a region test, after two cars of a lane were lost under 10% loss | A newcomer took the track of a vehicle behind it. That live record was not kept, so the link is inferred | With a sure age, the search is 0.25 s, the report's own age, and what braking allows |
| live, a queue 6 m apart | One newcomer made the whole queue fit better one place back. Narrowing the dating to 0.55 s was not enough | No dating by traffic when the age is sure |
| live, after a restart | Nothing had confirmed the new leader's clock | It counts as sure until a report's date belies it. At 500 ms that let through errors of 480 ms, so it is 250 |
| reading the code | Two good clocks could give a negative age, which counted as a wrong clock | It is taken as zero |
| seed 5079133 at e6a0c2a | A track that was found 3.6 s along its path did not count as long lost, so its belief was shown unsaved | The distance counts as time unseen |
| the rule on places, 1 seed in 200 | A car took a truck's track, in a gate of 24 m, and it was shown verified 15 m from the truck | The wide gate, and a long lost track, are for the same family only |
| a crowd on real machines | Some sighting always landed on a long unseen track, and degraded every scene | No find counts in a save under 0.5 s old |
