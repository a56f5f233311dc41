# Ghosts and phantoms

## The problem

On flatland and raycast, over half of the accused honest vehicles were accused for what they listed. Flatland's phantoms were also caught 4 to 6 points less often than by 0.4.0.

## Method

We traced every such accusation and every late catch on seeds 8100000 and 9700000, 320 drives in all. The votes on every long lone sighting were written to files, with 80 drives of the simulator, and rules were scored offline.
Those scripts are not committed, nor are the losers below, which were offline settings or tried in a working copy.

| the 71 accused | about | what was done |
| --- | --- | --- |
| a sensor's own ghost of 2.5 to 5 s | 33 | A person's limit is 2.75 s. Nothing can be done for the longer ones |
| a real object that few see | 14 | What has long been tracked, or is still seconded, needs more |
| a far truck whose sighting slips off its track | 2 | A phantom's run ends when its sighting is matched, wherever the track's centre is |
| vehicles that flatland drives into each other | 19 | Another vehicle's word that a sensor is covered takes its say away, and spares its broad score. Own size is judged slowly |
| a miss that went on from a ghost's jump | 3 | Passing traffic does not stand for the moved car |

Late phantoms had five causes. In a third, only one witness had a view by our geometry, and those are still late. In the rest, the witnesses lost their view just before the limit, the first vote came late,
the phantom neared a real person, or a jam had made the make look dim and tripled its limits.

## Offline

Accused are for the simulator, flatland and raycast together. Each row adds to the one above, unless it says "or".

| rule | accused | in 3 s: flatland, raycast |
| --- | --- | --- |
| as it was | 83 | 89.0, 90.8 |
| a limit of 2.75 s, a refutation that stands, a clock that starts sooner, no stretch for a jam, and more needed against a seconded object | 67 | 91.9, 91.6 |
| or, with those, a lower bar for every new sighting | 82 | 93.6, 93.0 |
| or no doubt near a real person once a run is strong | 85 | 92.5, 92.0 |
| or a look of up to 3 for every new person | 103 | 93.6, 93.1 |
| **or of up to 3 only for one that is 4 m from any other, and 1.4 for what is old** | 56 | 92.8, 92.5 |

The three losers all convict the simulator's echoes, which trail a real person for seconds. A limit of 2.85 s saved three more accused and lost two points.

## The outcome

Figures are simulator / flatland / raycast / validation, on seed 6200000, which was not studied. Changes to shadows landed in between.

| judge | accused for what they list, or down-weighted | phantoms in 3 s, % | moved cars in 3 s, % |
| --- | --- | --- | --- |
| 0.4.0 | | 98 / 92 / 92 / 97 | 96 / 91 / 92 / 89 |
| before (7015ad8) | 8 / 21 / 28 / 1 | 98 / 89 / 90 / 97 | 97 / 92 / 93 / 92 |
| after (35a958f) | 4 / 13 / 23 / 0 | 99 / 93 / 94 / 97 | 96 / 93 / 93 / 92 |

**Raycast is still over 2% on that seed from these causes alone.** On the other two it is 1.1 and 1.3%. Most of what is left there is ghosts that outlast the promise.

A phantom person now takes about 2.8 s, so a fault has 0.2 s less room. A sensor that has never slipped keeps its 2.4 s.

## Release 0.3.0 on the same runs

Its own program replayed the same recordings of seed 8100000: 70 runs of lies, and about 65 drives, of each generator. Only flags were counted.

| | both | only 0.3.0 | only this judge | neither |
| --- | --- | --- | --- | --- |
| phantoms caught in 3 s | 621 | 19 | 20 | 36 |
| moved cars caught in 3 s | 717 | 28 | 13 | 20 |
| honest vehicles flagged for a phantom | 8 | 10 | 3 | |
| and for an alteration | 0 | 9 | 4 | |

Flagging when either does would gain 2.7 points of phantoms and 3.6 of moved cars, and take the accused from 15 to 34. Asking both would leave 8, and lose 2.9 and 1.7 points. Neither was built.
This judge now has two of 0.3.0's rules for phantoms: a refutation that stands, and more doubt of what is old. It catches as many with two fifths fewer accused.

**0.3.0 still catches 2 points more moved cars.** About half of those are its limit of 1.8 s. Of the others that we read, the moved box had often landed on a truck or bus, and was taken for a part of it.

## Wrong guesses

- We took a box over the sensor for no moved car. That spared one honest vehicle, and lost a point of catches: a car in the next lane is often moved onto its liar.
- We let a dim make's limits for alterations wait for its slips too. Research-grade raycast then had 34 accused of alterations in 16 drives, where it had 21. Only phantoms wait now.
- Raising the limit also raised every stretched one. Clones teach a region long ghosts, and 67% of them were caught in time where 85% had been. The rate from which limits stretch rose by as much.
- The longer limit also slowed phantoms in pieces. One that is listed once a second was caught in 3 s for 26% of liars, and had been for 63%. A person's flash and its share of the slow sum grew to match, which gave 66%.
  Two scripts are still worse, of about 40 lies each: in 10 s, a hopping phantom is caught for 91% where it was for 100%, and one that is listed a quarter of the time for 76% where it was for 92%. We did not trace those.
