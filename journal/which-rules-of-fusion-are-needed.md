# Which rules of the tracker and of fusion are still needed

**The problem.** `Source`, `Coverage`, bodies and the search for a shift were meant to replace special cases, and the code grew. We guessed that some 700 lines of older rules had become needless.

**The method.** Each of 36 rules got a switch, and was turned off under the unit tests of the tracker, fusion and regions, and some 900 replayed tests. Most that no test missed were then tried on the four generators.

| rule | tests that fail without it |
| --- | --- |
| lapsed votes are counted again for a report that was held up (`Recall`) | 12. Last words can't convict, so a liar that is first in each bunch goes free |
| a clock from the vehicle's own body; three sightings in a line | 10; 10 |
| a postdated report is tried at both dates | 8 |
| lost counts carry over; listings that were due in a lost report | 6; 6 |
| stacked things keep their tracks; a sighting excuses only what may be the same | 5; 4 |
| a far sighting may be misplaced; a thinned sender's silence; a mean box must be central | 3 each |
| the tracker joins parts; lone movers; a median heading; overdue votes fade; low scores that last | 2 each |
| watched sightings; trains and wagons; a first slowdown; a first sighting moves on; a shape without the sender; a coincidence after an outage; a heading that nobody renews | 1 each |
| a second listing may be of a moved car | none, but up to 4 points fewer moved cars are caught in time. Kept |
| the aligner's wide search | none, but null trust on raycast goes from 0.18 to 0.24%, and one more truck is late. Kept |
| a gross misfit with no move; an owned sigma; a box pinned on one vehicle; ids that are passed on; a neighbour's standing sightings; a shown thinned list; heaps | none of these. Each is for input that no generator makes. Kept |
| a sighting between two long vehicles; weights against an outvoted mean box | none. **Removed** |

So the guess was wrong. The new mechanisms answer who could see what, and nearly all of these rules answer which track a sighting is of.

**What was done twice, and now once.** Listers, layouts, regard and testimonies each searched the voters in their own way. The aligner searched the table for what a report lacks, and so had to know of thinned lists,
though the looks have that. With these changes and the two removals, the four generators give the same catches, and 72 of 17,505 honest drives are accused, as before.

**What failed.** Without that count, the aligner first searched widely only in the report after a misfit. A jump of 2 m then cost weight, for 7% of the next 8 s, where it had cost none.
It now searches at once if a third of a view's claims have no track.

**Not built.** A box and a heading are fused twice: as a weighted mean with each report, and by a count of heads in each round. The count alone would save about 100 lines,
but the judge needs a shape without the judged vehicle, which the sums give at no cost.
