# EH4: three colluders with many phantoms get honest witnesses flagged

Found as a lead while fixing [EH2](EH2-five-liars-get-no-vote-against-them.md), and then repeated with `replay`. **Fixed for cars here, and [later](../a-lost-count-carries-over.md) for trucks.**

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it shows.** Eight vehicles with exact sensors stand on a ring of 30 m. Three invent the same eight cars in the middle. In five of six layouts, one to three of the five honest vehicles were flagged, 2.6 to 9 s later,
and no liar was. With eight people or eight trucks no honest vehicle was flagged, and the liars were caught in one layout of twelve. One phantom flags no honest vehicle.

**Cause.** A box that three list and five deny still casts a shadow. So most honest vehicles lose their vote against each phantom, and the few that keep it are outvoted.

**Fix.** A vehicle that misses such a box in a good view also votes on what lies behind the unlisted boxes that few see. The boxes may be real, so they keep their shadows for all else, as
[DM1](DM1-a-voted-down-neighbour-casts-no-shadow.md) requires. The vote is at most the 2.5 nats that a refusal takes off each miss, and is cast after the report's own findings. It only levels the heads, so that no witness is outvoted.
The vehicle's poor votes on those boxes count even where five see them.

We replayed 120 random layouts, with two to six liars, one to three more honest vehicles than liars, and five to ten phantoms.

| rule | layouts with an honest vehicle accused | with a liar caught |
| --- | --- | --- |
| as it was | 47, of which 26 have cars | 10 |
| boxes go nearest first, each only if it is missed in a good view | 19 | 13 |
| after one such miss, any box with a vote goes, four deep, and poor votes count against five | 9 | 15 |
| **after one such miss, all go at once** | 4, and none has cars | 15 |

The two losers were tried in a working copy. Trucks with no heading each hide the other, so no order uncovers them.

**Cost.** A report with such a miss casts some rays twice. No format changed. [GJ5](GJ5-three-that-drift-together-are-flagged.md) has the evaluation.

**Open.** The four layouts have ten trucks each. We did not trace them, and in three the farther honest vehicles may be beyond the 50 m within which they vote. The liars mostly go free, since a vote past a box is no evidence.

**Tests.** tests/live/test_open_colluders.py. Two are expected to fail, for what is open.

`test_three_that_invent_a_ring_of_trucks_are_caught_by_four_honest_vehicles` shows liars that go free, and is expected to fail.
