# A guess is kept as a range

**The problem.** Several accusations of honest vehicles had one shape. The service guessed something that no report says, and then used the guess as a fact: what a group says ([RB2](bugs/RB2-the-first-to-come-speaks-for-its-group.md)),
which way a sender faces ([VW4](bugs/VW4-a-poor-fix-turns-remembered-sensors.md)), and where its sensor sits ([FA1](bugs/FA1-sensors-at-the-front.md)). Each now keeps all that the answer could be, and convicts only if the whole of that agrees.

## A group's word

A group has one seat on each object. A majority of its sightings could take the seat from a liar, but in a tie the first comer kept it. Writing the test showed a second hole: a sighting always spoke before a miss, so two liars
in two fleets could invent a truck against any number of their mates, and a lone honest car was flagged for hiding it.

At the end of each round the seated sighting is now compared with every other vote of its group, refuting misses included. With no majority behind it, it keeps only the counts that none of them puts in doubt.

| the mates | what the seat still counts for |
| --- | --- |
| differ on size, heading, class or velocity | that something is there, surely enough to convict its hider |
| differ on its place, or see the place empty | a head, which keeps the object from being refuted, and convicts nobody |

Two options were rejected on paper. Giving a divided group no vote would let two other misses refute a real person whom one member sees. Letting the other groups break the tie is circular when both are divided.

## A heading from places

Noise of 1 m in a fix, over a baseline of 0.4 s, passes for 5 m/s in every third report. `Motion` now measures the scatter of a sender's fixes, as the median distance of each from the line between its neighbours.
A step gives a heading only if it is five times that. The baseline grows with the scatter, up to 2.5 s, so a noisy sender that drives still has a heading. Otherwise a hider could shed its sector by adding noise.

| scatter from | standing senders that got a heading, of 60 with 0.5 to 3 m of noise |
| --- | --- |
| the last 15 fixes | at least 4 |
| the last 41, and a heading is dropped once its step is under four sigmas | 1 |
| **and the first few medians are taken to be low** | 0 |

## A sensor's place

A sensor may be anywhere from a vehicle's back to its front. Only a long vehicle's front was tried, and the odds of seeing were left to allow for the rest. Of the first 1,200 streets of `bench.streets`, four accused a vehicle and one refuted a person.

The catches are of `evaluate --seed 9430000 --seconds 100 --makes 200 --lie-runs 8`, on five cells.

| every vehicle is looked from at both ends | liars caught in 3 s, of 639 | instructions a report, junction |
| --- | --- | --- |
| no | 545 | 572,000 |
| for every miss, and a poorer view there lowers it | 532 | |
| only near a standing dispute, or against a lasting track | 535 | |
| and only if the object is lost there, the list does not rule that end out, and its vote still counts for the judge | 543 | 729,000 |
| and only for a run of 0.7 s, or a vote that could decide a refusal (6281924b) | 542 | 596,000 |

That was over the limit of 575,000, and was taken back. The second form fits:

| each with those above it | street | junction |
| --- | --- | --- |
| no look from the ends | 440,200 | 572,500 |
| 6281924b | 449,100 | 595,600 |
| A vote is worked out again behind a disproved box only if the box is near its line of sight. An exact sensor's own look from the front is deleted. | 440,200 | 580,600 |
| **The ends are tried as a view is worked out, and the result stands with that view** | 431,500 | 559,700 |

We had planned to keep a ruled-out end in the dossier. It was not needed: most of the cost was trying the same standing view again in every report.

What is lost from an end is no miss of the vehicle's. Its vote against a lister took three tries. The floors' sample has 92 phantom people in `flatland`, of whom 83 were caught in time before, and 82 must be.

| the vote | outcome |
| --- | --- |
| stays whole | Two cars whose fronts are behind vans still get a lister flagged. |
| only counts a head (d2029d71) | 81 are caught. The plain inventor of street 207 in `bench.adversary.plain` goes free, unless the backs of long vehicles are left out. |
| **is no good view, and only counts a head unless another denier has one** | 82 are caught. A lister is then wronged only if that other denier errs too. |

No scene refutes an object unless half of it shows from each end past the wider margins, which mends street 233.

A liar that pleads an end must drop all that the end can't see. An end is ruled out if the vehicle lists something that others confirm, which is plain from the middle, and hidden from both that end and three quarters of the way to it.
That needs no memory, so a takeover changes nothing. Two simpler tests ruled out a sensor's true place. Comparing the counts of hidden objects flipped with the noise of any one at a shadow's edge.
And without the second place, a car that only peeped out was taken for hidden.

| | before | after |
| --- | --- | --- |
| of 2,000 honest streets: vehicles accused, and streets that refute something | 8, 1 | 0, 0 |
| of 500 plain liars from seed 5000, flagged in time | 493 | 492 |
| `evaluate --seed 9510000 --seconds 100 --makes 200 --lie-runs 10`, five cells: liars caught in 3 s, of 816 | 693 | 693 |
| honest vehicles accused there, of 2,154 | 6 | 6 |

We had taken shadows for the whole cause. In two of the six streets it was the range, from a bus's back, and the field of view, from a motorcycle's front. Both now go by the place that is tried.

## A guessed clock

A node with a wrong clock takes the time from its vehicles' round trips, and guessed that the uplink took 20 ms of each. Behind a slow uplink that confirmed a clock that was 91 ms slow ([VX2](bugs/VX2-a-confirmed-clock-is-91-ms-wrong.md)).
Where a round trip is exact and under 150 ms, the guess is now kept within 70 ms of both its ends. A guessed clock that such trips show may be further behind is not confirmed, and is guessed again.

Nothing changes under 90 ms. Above that, a node behind a quick uplink is up to 60 ms ahead where it was right, which is the price of never being harmfully wrong. Leaving the guess and withholding only its confirmation was rejected on paper, since that node would mark every scene for good.
An echo whose wait is untold still confirms a guess, until the first exact round trips come.
