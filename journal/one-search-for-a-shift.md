# One search for a shift and a turn (Q6, PJ1, PJ2, KV7, NJ5)

**The problem.** In a queue, a vehicle that is a lane or a car out lists most of its cars where other cars stand. So few sightings were astray, it was not
lost, and it was flagged for the ends of the queue. Four rules counted strays, each patching the last: one for an owned sigma, one for a shared error, one for
three inventors, and one for a majority without weight. The second also took correct cars in a jam for lost, since one car's length mends any queue (Q4).

**How it was measured.** A generator of our own made 20 layouts of each kind below and replayed each for 22 s. Queues have two or three lanes of eight cars, with 0.4 m of
jitter. The error is 2.5 to 8 m for 11 s unless the row says otherwise. A cell counts the layouts in which anybody was flagged.

| | 0.5.0 | first search | now |
| --- | --- | --- | --- |
| one car; with a sigma of 4 m; with noise of 0.4 m and people | 3; 8; 6 | 1; 1; 1 | 0; 0; 0 |
| out by one car; the same in a single lane | 7; 5 | 7; 3 | 0; 1 |
| out by a lane, where cars hide each other | 7 | 1 | 1 |
| turned by 4 to 18° | 8 | 0 | 0 |
| drifting; at 8 m/s; at 1 Hz; 8 to 25 m out | 5; 11; 9; 4 | 0; 0; 2; 1 | 0; 0; 0; 0 |
| two share it; three of one group; two against two | 8; 12; 5 | 3; 6; 1 | 0; 0; 0 |
| four of about ten that came first, 8 to 25 m out | 2 | 3 | 0 |
| no error, in a yard of marked bays with short, noisy lists: a correct car down-weighted | 7 | 2 | 0 |
| a hider in such a yard, caught in 3 s, of 16 | 7 | 7 | 7 |

**The design.** `trust/misfit.cpp` lays each of the three nearest sightings on each witnessed object, with eleven turns, and fits the promising moves by least squares.
A sighting's gain is how much closer it lies, to how well believed an object, plus any miss that it fills. The gains must be clear by a paired test. The
move must explain a dispute. Then the nearest 24 groups take sides by their own lists, so it no longer matters who has weight or came first.

**What failed on the way.**

- *Belief as the share of witnesses.* A correct car at the edge of a yard then gains by sliding to where more witnesses look. Only denials lower a belief now, and what nobody sees or denies gains 15%.
  At 50%, three of 20 yards had a correct car down-weighted.
- *No search for a vehicle that something is said to cover,* kept from the old rule. A car that is a lane out stands on another, so this was the cause of most of the first search's flags.
- *Sides by the count of groups on the tracks that a move leaves and gains.* A move along a queue leaves real cars, which everybody lists, so the lone vehicle seemed to be the majority.
- *Counting a filled miss only if the sighting's own track is denied.* It halved the false losses in yards, and tripled the flags in a single lane.
- *A search with turns for every dispute.* It took 46% of the simulator's CPU. Turns are now tried only for many disputes or near a flag.
- *Turns only once a second near a flag.* Two that were 15 m out and turned by 13° then kept their weight for over 2.5 s. The search still takes about 8% of the simulator's CPU.
- *Searching only a vehicle that has findings.* Two that share an error in each other's shadow have none, and a correct car is flagged for missing what they list.

The judge now looks at a lost vehicle's report too, only to know its misses. Alignment drops a large shift if as many vehicles, with weight or without, list the report as it was sent: that was what remained of KV7.

**Liars.** A faked shift costs all weight at once, its runs are carried on, and after 15 s it is down-weighted, as before. The greatest gain is left out of the least sum, so one lie never makes a
vehicle lost. On the four generators the same honest vehicles were accused. One moved car of 321, and one late truck of 192, went uncaught that had been caught.

**What is left.** In a single lane or a very even queue, an error of exactly one car changes only the two ends, as two lies would. It is still flagged in about one layout in 20.
A car that is 41 m out along a street with five objects is still flagged, since two of them then lie beyond the 56 m that the judge looks at.
A vehicle that fakes a shift and lies as well gets no flag, only no weight. To judge it in the mended place would need a second match of each lost report, and was not built.

## One car out in one lane

A vehicle that sees no farther than the lane's end then differs from the witnesses by one car, which is all that an inventor does. One report can't tell them apart, but its past can:
an inventor stays where witnesses saw it, and this one now lists that body as another car. So the engine keeps the id of each vehicle's body, and a move that puts the vehicle back on it needs only one gain.

| of 16 layouts, those with a flag | before | now |
| --- | --- | --- |
| it jumps by one car; it drifts there in 3 s | 1; 1 | 0; 0 |
| it is out from its first report | 1 | 1 |
| it is in place, and invents a car at the end | 16 | 16 |

A car that is 25 to 50 m out in a queue now has no weight for 92% of the time, where it was 67%. A liar that changes places with a car has no weight, as after any faked shift.
The id is not stored, so after a handoff or a takeover the vehicle is as one that was always out.
