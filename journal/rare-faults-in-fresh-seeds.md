# Rare faults in fresh seeds

The 1,200 fixed seeds passed after the tracker, the register and the judge were rewritten. About 150,000 fresh ones, and live runs, found more.
A seed's number holds only for the commit named beside it. Since d945a29 the simulator also draws refusing cuts, slow uplinks and marooned nodes, so every
earlier seed, 42082685 included, now plays another run. That it passes shows nothing about the fault that it once found.

| found by | broken rule | cause | mend |
| --- | --- | --- | --- |
| seed 5070128 at e6a0c2a | a region never recovered | A leader elected while a fifth member joined had the newcomer as an active follower. Its acknowledgements made no quorum of the old four, and no timer woke it to ask a standby | Every voter is asked during a change. Three scripted tests failed to reach the state, so only the seed shows it |
| seeds 5007903, 5046745 at e6a0c2a | a lost node kept its seat for 45 s | A handover started its 30 s afresh | The handover lists absences. Our first try used a protobuf map, whose order varies, and broke exact replay |
| seed 4038829 at 2545c88 | a whole scene lacked a report | A follower that spoke to the new leader, but didn't hear it yet, counted as back while it answered vehicles alone | Only an acknowledgement ends its silence. Only the seed shows it |
| seed 4034336 at 2545c88 | a report was judged twice | A takeover and a step of the vehicle's clock left no memory of it | The inherited date counts for 600 ms |
| seed 2257 at 51ceddd | a lost belief | A car on a truck's path dated its track, and took it | Only sightings of the same family date a track |
| seed 4026708 at 2545c88 | a lost belief | A doubted echo fitted as well as the truck's track. Our first guess, the rule for merging, was wrong | Tracks count in dating as far as they are believed |
| seed 4002535 at 2545c88 | none | The referee took an echo at a segment's edge for a lost belief | It forgets a truck that has left the area under any leader |
| a live campaign | 8 witnesses of 7 possible | A neighbour's miss went to the track with its id, however far away | The id counts only within 5 m. The cause was inferred from the log |
| seeds 5057896, 5069068 at e6a0c2a | a whole scene lacked a report | A successor answered while a leader that was cut off still attested | [It waits](when-a-scene-is-whole.md#a-successors-first-answer) |
| seed 5079133 at e6a0c2a, and live runs | lost beliefs | [Several](inheriting-beliefs.md#when-the-clocks-are-sure) | |
| seed 7058681 at fdd1628 | old weight 349 ms after a flag | The flag was synced with a handoff, so the old holder never used the new stamp, and a lossy sender's vote stood for 460 ms | A vote lapses within a lease of its dossier's leaving |
| seed 14027976 at 3996d39 | a false alarm of a rollback | After two power cuts, a leader took its working state from a commit that never completed, with a stamp that no record had. Taking only an ancestor's would lose rounds to one cut | Stamps that the record has are left out of working state |
| seed 14016656 at 3996d39 | a lost belief | A twin with as many misses as sightings had more evidence, and won the merge | A believed track outlives a disputed one |
| seed 20012694 at 3fe2746 | none | The truck had left a segment, and the referee took an echo 2.8 m behind it for the truck. The region's other segments showed the belief | Such a segment is excused, and the belief is also followed through its whole region |
| seed 41026481 at ed4b578 | none | That new check made the same mistake where the truck enters a segment | It needs the truck 0.5 m inside. Forgetting all tracks fails the same 213 of 300 seeds as before both changes |
| seed 30016435 at 3fe2746 | a lost belief | A leader carried tracks on by a wrong clock, and saved them once it was right. Its successor took their places for sure | Each saved track says whether it still needs dating |
| seed 31005821 at 3fe2746 | a lost belief | A leader's clock was 0.9 s fast, so it refused the right dates as late, and believed one vehicle that was as wrong | Refused reports cast doubt too |
| seed 31034581 at 3fe2746 | a liar was not caught | Its run ended in a silence. With two honest flukes among five cars, that stretched its own limit to 20 s | An interrupted run teaches nothing. A vehicle still has a voice in its own make's rates |
| seed 32009693 at 3fe2746 | a fresh scene dated 96 ms wrong | A bulletin was as late as the clock was slow, and ended a right correction | It ends no confirmed one |
| seed 40025960 at 34578f1 | the same, 79 ms | Two delayed requests outweighed three that were dated after they arrived | A quarter of such requests keep the clock in doubt |
| seed 40072557 at 34578f1 | a lost belief | A new leader had no votes to show that its first vehicle's clock was slow, and dragged the truck 3 m ahead | Inherited tracks count as witnesses of a clock |
| seed 41062491 at ed4b578 | a fresh scene dated 131 ms wrong | Each group's last and loosest echo replaced one that ruled the clock out | The narrowest counts |
| seed 42031912 at 012537d | a whole scene lacked a report | The new leader had once found a member stopped, and never heard of its restart. That member answered alone | Only news from 55 ms before a takeover on counts. Only the seed shows it |

## The models' bounds

Some safeguards had counterexamples only at bounds where the whole model was never verified, such as three takeovers. `spec/check` now verifies each counterexample's
bounds with the safeguard in place, and all hold.

## The campaigns

Each ran to its end. The second is the one that was to count, and the later ones checked what was mended after it.

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| 3fe2746 | 30000000 and 31000000 | 25,000 and 75,000 | 30016435, 31005821, 31034581 |
| 34578f1 | 40000000 | 100,000 | 40025960, 40072557 |
| ed4b578 | 41000000 | 100,000 | 41026481, 41062491 |
| 012537d | 42000000 | 100,000 | 42031912, 42082685 |

Seed 32009693 came from a trial of 12,000. No campaign of 100,000 has passed whole, and the rate did not fall as causes were mended, so more remain.

## Still open

- Seed 42082685 at 23c2e9d flags an honest car. Its one-off ghosts, about a second apart, are joined into a run of 3.4 s by the credit for pauses.
  That credit is what catches a phantom that flashes once a second, so it was left.

## With zones and a narrow backhaul

| found by | broken rule | cause | mend |
| --- | --- | --- | --- |
| `--narrow --seed 62002624`, before stand-ins were removed | a fresh scene had the truck 6.2 m out | A new leader with no round trip and an unconfirmed clock takes a neighbour's quickest message to have come at once. Here all had waited 0.83 s. The cause was read from the code, and a test of it gave 6.6 m | Where the two times of day belie that guess, scenes are marked stale |
| `--crowd 3 --seed 63003939` | a commit took 60 ms, over a second after a node was lost | It was the first commit of a sleeping region since the loss, so its leader had yet to find the follower late | That commit goes to one standby too, for one more sync each time that a region wakes. Later commits make the seed another run, so `Rest.TheFirstCommitDoesNotWaitForAFollowerThatWasLostMeanwhile` stages it: 58 ms before the mend. Asking sleeping followers more often would only have narrowed the window |
| `--narrow --seed 64002262` | a truncated scene had the truck 6.0 m out, during a choke to 21% | A view that came 0.46 s late still placed the track when it was 1.6 s old. Our first guess, a sighting that was only shown, was wrong | [It fades by its own age](bugs/a-late-sighting-places-a-track-too-long.md) |
