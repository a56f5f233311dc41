# A sighting with two readings

**The problem.** The tracker gives each sighting one track, and the judge took that match for a fact. Where another reading fitted as well, honest vehicles were flagged and real things went missing.
Each case had gained a rule with a threshold of its own. They are now decided by the ground that a box covers, or could have reached.

| case | the other reading | what it replaces |
| --- | --- | --- |
| [RF7](bugs/RF7-a-handover-flags-a-slow-sender-beside-a-platoon.md) | A sighting with no velocity may be of any like vehicle in its lane that could have come there, so its report denies none of those | nothing, in the end. `may_have_moved_on` goes by the track's variance, and a platoon that seems to creep has a small one |
| [JH1](bugs/JH1-opposite-ends-of-a-truck.md) | A truck that its witnesses see only from behind may cover the 19 m beyond | a rule for every wide box under 4.5 m, which flagged listers of longer ends and freed liars about short trucks |
| [FA6](bugs/FA6-thinned-lists-merge-neighbours.md) | What a thinned list gives too soon, and beside its last sighting, is a neighbour | the exception for first sightings |
| [VJ4](bugs/VJ4-a-passing-track-takes-a-strangers-object.md) | A track stands for a stranger's word only while it stays near that | a cover that lasted as long as its track |
| [WD1](bugs/WD1-to-WD4-what-the-new-doubts-cost.md) | A report that a shift lays on the sender's own earlier body is out of place, for as long as witnesses see that body | the same for one report only |

## Why a liar gains little

The second reading must come from what others say.

- A track is loose only if no witness has shown how it moves, and fewer than two see it or somebody misses it. Parked cars that two see are not loose, so a phantom or a hidden car in their row is still caught.
  Nor is a sighting that a liar adds any use against a witnessed car, since both tracks must be loose.
- A truck's length is known once two witnesses see it from the side, or from the other end. The rest must lie away from them, and its lister must stand where that shows. That is why a whole box may cast its shadow again,
  which freed a hider when any box would do ([RW2](bugs/RW2-a-stretched-end-shelters-a-hidden-person.md)).

What is left to a liar is to lengthen a truck of under 9.5 m away from witnesses that are all behind it. One that sees the whole of a longer truck sends the same reports.

## Measured

`evaluate --seed 9430000 --seconds 100 --makes 200 --drives 4 --lie-runs 8`, on the production cells of the simulator, flatland and raycast, and the two mixed fleets in fine weather.

| | before | after |
| --- | --- | --- |
| liars caught in 3 s, of 639 | 545 | 545 |
| honest drives accused, of 2,079 | 10 | 10 |
| covered objects verified, by cell | 93.1 to 94.9% | the same, and one cell 0.1 higher |
| honest time with no weight | 0.21 to 3.99% | the same, and one cell 0.01 higher |

Of 140 platoons at 6 to 25 m/s and 9 to 28 m apart, with and without a takeover, none gets a vehicle flagged.

**What failed.** We deleted `may_have_moved_on`, taking the new excuse to cover it. A second honest sender beside a platoon was then taken to be lost for 3 to 5 s, so we also let no vague track show a sighting to be astray.
Of twelve denser platoons, listed two or three times a second, the first change got a sender flagged for moving its own body in one, and the two together in three. Both were taken back, and none is flagged. The table above is of the build with both, and one from before them gave the same catches and accusations.

The platoon is still not tracked: its cars are unverified, and their velocities may be wrong.
