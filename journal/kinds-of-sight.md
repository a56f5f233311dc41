# When a miss can be blamed

**Problem.** Hiding is caught by a miss in clear view, and nothing tells us what a stranger's sensor can see over or round.
If we call a blocked view clear, a vehicle standing at a red light misses the same truck for 30 s and is flagged. If we call a clear
view blocked, the liar goes free.

**How we tested.** Besides the simulator as it is, we ran a throwaway copy with other rules: any object blocks ("flat"), an object
is seen if its top or its middle shows ("top", "middle"), and detection stops dead below 50 to 60% visible ("cliff"). We also stripped
fields from the reports, and used a second throwaway generator whose shadows are centred intervals. Each cell below is about 225
ten-minute drives and 70 to 115 hidden trucks, so a difference of one or two flags in 100 is noise. We never ran the held-out model.
We were told its overall false-flag and catch rates by kind, several times, and they told us that "hidden" was the kind to work on.

| option | result |
| --- | --- |
| Learn each kind of sight's miss rate, and weigh misses by it | The main cause of false flags, 14 in 100 on the simulator alone when a peek over lower objects counted |
| Also learn how often a kind is blind, deep in a run | Finds a flat world at once, but not a kind that fails in 1% of cases: 3 to 8 in 100 on the other rules |
| Count a half view from 42% of an object's height | Safe, but only 56 to 62% of trucks caught in 3 s under "middle" |
| Count it from 49% | 88% under "middle", and 2.7 flags in 100 under "cliff" |
| Both, as separate kinds (45f242b) | 83%, and 1.8 in 100 |
| With no boxes, cast the largest plausible shadow | 3.6 in 100, but 64% of trucks and 81% of phantoms: a parked car swallowed the pavement |
| With no boxes, cast the typical one | 16 to 23 in 100 |
| Typical and rough shadows apart, and less blindness tolerated when boxes are guessed (e89fc6c) | 1.0 in 100 of 406 drives, and 83% of trucks |

**What we learned.** Learning can't certify a kind of sight. One blind look in 300 is enough to flag a large share of a fleet, and a
region can't measure that in time. It can tell which world it is in, if the doubtful cases are gathered in a kind of their own, where
they fail often or never. That is why there are seven kinds, and why small objects need an open view.

**Wrong guesses.** We blamed the statistics for misses of 5 to 10 s in "open" view. The cause was geometry: a corner of a bus alongside
lies more than 90° from its centre, and we had clamped it. We also let no suspect teach the region, which hid exactly the runs that
mattered. They now teach once the run has ended or outlasted a conviction.

**Last.** A miss of a car or small object, or of a large one in a poorer view, counts only if the object vanished from good view straight
after a sighting (d58c6d5). We have no clean comparison for this step alone, since other changes landed with it. It also lost
too many never-reported trucks, near pedestrians and hopping liars in the regression tests, so we then exempted large objects with a half
view and small ones within 27 m, and allowed cars less flicker. At d58c6d5, on fresh seeds, with 294 drives for each row:

| rule | false flags | of which hidden | trucks in 3 s |
| --- | --- | --- | --- |
| the simulator's | 2 | 0 | 97% |
| cliff | 8 | 1 | 91% |
| flat and cliff | 5 | 0 | 88% |
| no boxes or headings | 3 | 1 | 80% |

With the exemptions, the same seeds gave 2, 5 and 4 false flags for the first, third and fourth rows.

**Replaced.** These kinds gave way to [ladders of views](ladders-of-views.md).
