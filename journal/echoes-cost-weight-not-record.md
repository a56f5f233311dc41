# Metres of error of position cost weight, and the mended report is judged

This was the bug MF1. Where satellites' signals bounce, 250 of 1,096 and 193 of 785 drives of 100 s were accused, nine in ten with no flag. They stood at a red light 3 to 6 m out of place, were lost for over 15 s, and their broad Beta fell.
The time limit was there because nobody judged a lost vehicle, so that being lost was a refuge.

The figures are of `evaluate --only fleet/.*/canyon/default --seed 1000000 --seconds 100 --makes 200 --drives 8 --lie-runs 12`, which guided the work.

| | simulator: accused, liars in time of 251 | raycast, of 136 |
| --- | --- | --- |
| before | 250, 168 | 193, 76 |
| the shift that the judge found becomes the vehicle's alignment | 25, 194 | 11, 88 |
| and a further shift of under 3 m costs only its time | 12, 196 | 9, 89 |

Both runs also had [other changes](what-rain-and-jams-accuse.md). Those down-weighted with no flag are this change's alone: 409, then 16, then none. The 16 were nearly all slow senders, whose error drifts faster than one fit for each report follows.

**Tried first, and reverted:** "Let metres of error of position cost weight, and not the record" only stopped the clock while one shift explained the report. It accused as few, but a liar that feigned such an error was never caught.
Now the next report is aligned by that shift, fits, and is judged like any other, so that liar is caught by its lie. A report that no shift mends still runs out of time, and so does a vehicle that keeps jumping.

- **Only the judge starts such a shift,** once most groups side against the report. We did not simply widen alignment's bound of 2.2 m, since a queue has a car every 6 m, and two colluders could then draw a witness out of place.
- **A mended vehicle has no weight,** since its places owe everything to the others. That makes 12% of honest entries `null` there, where 9% were, and others were down-weighted.
- **It takes sides by its list as sent.** Otherwise three that came first and shared an error would mend each newcomer to their side for good.
- **A thinned list's standing sightings are dropped** when it is mended. They are still out by the old error, and the search would add the same shift again.
  That excuses its omissions for a second, so a thinned liar that jumped 7 m every second went from 3.1 s to 11.3. Such a list is now mended only once it has needed that for as long as a sighting stands.
  That gives 3.1 s again, and 12 and 11 accused, five of them with no flag.

## What it uncovered

Mending broke promise 3 about a hundred times in eight runs, where three had. An object is also shown where it was reported, unless a track stands for it there.
Our first guess was that this extra track was merged away before the scene was cut, and watching it for that changed almost nothing (103 breaches). The cause was that a truck's box stood for a person, which left 11 once mended. Watching then took those to one, which was there before.
