# An object is on the level of those who list it

**Problem (Q13, Q5).** A person has no direction, so wherever the map had a bridge or a tunnel she could be on either level, and nobody could deny her.
A phantom pedestrian there was never caught. A hider went free whenever its truck was past the end of a bridge or a tunnel. In a car park it was the reverse:
the import dropped the aisles, so one deck refuted the other's people, and cars were taken for lost because the other deck's cars lay a steady 3 m from their own.

**The change.** The judge asked the map where an object may be. It now asks where those who list it could have seen it. src/service/trust/decks.h is the one
place that decides, on the geometry of `LevelIndex`.

1. *Listers.* A deck hides what is under it, and nothing shows through a tunnel's roof. So a thing is on its lister's surface, or on a bridge whose edge is far enough ahead to see over.
2. *Gates.* Where a bridge or tunnel ends, its road runs on. A vehicle on that road sees both sides, and the two ways are not stacked at the joint.
   A denier must be on the road itself, and a lister need only look through the gate, so errors of the map make doubt and no accusation.
3. *Companions.* Where ways run along one above the other, the map says nothing. Two vehicles that list each other, and two thirds of the same others, within 1.2 m, are on one level.
   This also overrules a liar's false heading. It is not used in a queue or a car park, where two levels can look alike by chance.

## Numbers

Central Helsinki from OpenStreetMap, through `city import`. At 150 spots drawn by length of road, four cars stand along the road and one invents a pedestrian for 4 s. The draw takes only ways over 45 m,
so 44 spots are off the ground, nearly all in service tunnels under streets. At 80 other spots two ways of different levels meet, and a real person on one has one or three witnesses, with four cars on the other.

| | caught on the ground, of 106 | off it, of 44 | real people refuted, or vehicles accused |
| --- | --- | --- | --- |
| 0.5.0 | 87 | 0 | 0 |
| listers and gates | 88 | 9 | 0 |
| and companions | 102 | 27 | 0 |
| the map without its levels | 105 | 38 | not run |

## Wrong guesses, and what was not built

- I expected listers and gates to do most of it, since they pass every drawn bridge and tunnel. On the real map they gained 10 spots: tunnels follow streets, so the lister's own level is the doubt.
- Taking a lister's heading from its track, against a false heading, failed in three of five layouts. Where the map has two levels, a claim at 45 degrees starts a track of its own. Companions replaced it.
- Mutual sight alone was rejected on paper: in two stacked queues, some pair coincides by chance. `test_like_traffic_on_two_levels_does_not_join_them` stages that.
- Remembering the gate that a vehicle came through would settle queues too. It needs state that follows a vehicle between regions, and says nothing of one that starts there. It is the next thing to try.
- Letting cars below deny what may be on a bridge ahead would catch phantoms under bridges. But one tall lidar may see a person on a footbridge whom the others miss, and she would be refuted.

## Car parks

The import keeps aisles, driveways and tracks as ways, and reads `level` on a service road. That is not enough: a car in a bay crosses its aisle, and so counted as on the ground, and many maps have no aisles upstairs.
A car park with decks therefore gets a lattice of ways on two levels, which no heading settles. A flag on a way would be plainer, and would change the cluster file. A vehicle that is, with most of its list, where
the level is in doubt is not taken for lost. Doing that on every bridge would have turned a wrong position there into a lie.

## Still so

A phantom goes unjudged under a bridge whose deck its sender could see, in a car park with decks, and in a queue along a tunnel or viaduct. There, a liar can also pass for a vehicle of the other level by listing
none of its neighbours. `test_a_phantom_in_a_queue_along_a_tunnel_is_caught` is expected to fail. The tracker's own rule, that unlike things at a stacked place keep their tracks, is unchanged.

## What a second pair of eyes broke

**A yard that no map has,** over a tunnel or under a viaduct. A tractor that drove along it was put in the tunnel by its heading. The tunnel's traffic then refuted the worker that it saw, in 80 scenes of 80, and it was flagged in 2.4 s.
The release before left her unverified. Now a vehicle that seems to be off the ground must see one of the object's listers, or be seen by one. All eight such layouts accuse nobody.
Asked of every object, that freed the hider of a truck among witnesses that look only ahead. So it is not asked of a vehicle with a heading, which is placed as it was before.

**Three that share an error of 7 m, on a street along a tunnel,** keep their weight, and their copies of seven cars are verified. Letting a found shift take their weight there, outside car parks, changed nothing.
The likely cause is that the search begins from a dispute, and the doubt about levels leaves none. That was half of it, as [its mending](bugs/WD1-to-WD4-what-the-new-doubts-cost.md) showed.

## A second try at queues and car parks

Each cell has 30 random layouts along a tunnel, with five connected cars on a level, or four in a car park. It gives the phantom people that were caught, and then the layouts in which the other level refuted a real one.

| companions | one lane queues | all three do | car park, 60% full |
| --- | --- | --- | --- |
| never, if the lister is in a queue | 0; 0 | 0; 0 | 0; 0 |
| **also there, if they share two vehicles that are in none** | 10; 0 | 0; 0 | 0; 0 |
| everywhere | 10; 0 | 6; 1 | 0; 0 |
| everywhere, if they share 90% of the vehicles | 0; 0 | 0; 0 | 0; 0 |

In a full jam, six catches cost a refuted person and a flag on her witness, so the doubt stays. Car parks gained nothing, probably since each car there sees other bays.
