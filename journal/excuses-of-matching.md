# The excuses of matching

Seven liars went free, and three honest vehicles were flagged, for one reason. Matching took a sender's own box, sigma or class as grounds not to judge it, or took its own
guess as grounds to. So every condition under which association, looks or findings decline to judge was listed, with what bears it out.

| condition | what bears it out |
| --- | --- |
| A sighting on one track excuses the miss of a witnessed vehicle | Two witnesses see both tracks, and they overlap. It was the sender's sigma (J41) |
| The same for a thinly held track | That track reaches under 2.7 m beyond the first (J37) |
| A group's box excuses its people | Short steps link the people whom others see in it (J35) |
| A person excuses the miss of a group | Two witnesses see the group, or people fill its box (J34) |
| A long box excuses its parts | Others see them in line and touching (J14). It encloses each, and they are no queue (YJ4) |
| A lone sighting stands for a missed object | It is within the tolerances, or is itself convicting. Otherwise the miss stands (J32) |
| A short box at one end of a truck | It is as wide as the witnesses' box, and as high if it is called a car |
| A phantom near a real object is a copy or a piece | It reaches under 2.7 m beyond it, or is no longer and lies along it |
| A listed neighbour makes a miss doubtful | Another vehicle sees the neighbour. The sender's own word was enough |
| A sighting is of an unlisted neighbour | Another vehicle sees one of that size there |
| A sighting is beyond the holder's area | Gone: the neighbour sends its votes (J40) |
| A far sighting may be misplaced | Witnesses see a like object near it, which the report lacks. The sender's distance was enough |
| Two witnesses saw it lately | They have not since seen the place empty (RC5) |
| It may be on another level | The map (J15), and the levels of the witnesses (YJ3) |
| An altered object is over 56 m away | Nothing, but the sighting has almost no weight beside two witnesses |
| A small phantom has no class | Nothing. It can't be told from clutter that only some makes list, and stays unverified |

## Honest vehicles accused of moves

Traces of the 17 honest vehicles accused of an alteration showed three causes. A real car that witnesses had lately seen was taken for the next in its queue, moved by 6 m.
A poor sighting of a truck fell on a cyclist or a car beside it. And an error that drifted out of its gate counted as a jump. Mending these left 7 accused, and cost 2 to 4
of about 1,000 moved cars caught in 3 s. Most of the honest who are accused of phantoms had real ghosts of about 3 s. Most phantoms that are caught late have
one witness, or several with poor views. The adversary found one that is never caught,
with three witnesses about 30 m off. It is among its open recipes, and was not traced.

Once a sighting no longer excused its neighbour, one that was matched to two trucks by turns made each seem to vanish again and again. Such a change of track
is now no vanishing. That cleared two honest vehicles on raycast and cost no catch. One more is still accused among three long vehicles side by side (run 8100011).

These are on `--seed 8100000 --seconds 100 --makes 200 --drives 48 --lie-runs 48`, summed over the simulator, flatland and raycast.

## The scripts

| script, caught in 3 s | before | after | change |
| --- | --- | --- | --- |
| false-own-position | 29% | 96% | A body that leaves its track while the rest of the list fits is that object moved, by up to 20 m |
| false-velocity | 40% | 96% | The tolerance is 3 m/s and an eighth of the speed. It was 4 and a quarter |
| resized-car, shrunken-truck | 78% | 97% | The limit is 2.6 s. At 2.9 s one lost report made it late |
| reclassified-car | 83% | 97% | The same, from 2.8 s |
| slow-drift, in 10 s | 51% | 50% | None. It takes 9 s to leave the errors of honest sensors |
| reclassified-truck, in 10 s | 0% | 0% | See below |

Each rests on 36 to 70 lies, from `--only simulator/production/default --drives 0 --lie-runs 16`. No honest vehicle was accused for a velocity.

## What failed

- **Judging a truck that is called a car** (0bbf4f1), where two witnesses measure 8 m or more, after 8.5 s. It caught 66% in 10 s and none in 3 s. It accused 4 more honest vehicles
  on the simulator, 5 on flatland and 25 on raycast, where the rate went from 3.7 to 7.3%. Those sensors keep a wrong class for as long as the liar does, with the true box,
  so nothing in one vehicle's reports tells them apart. The lie changes no scene, since the witnesses outvote the class.
- **Any denied body as a move of a missed car within 20 m** (0bbf4f1) accused 6 more. The car must be the track that the body has just left.
- **Asking for a neighbour** before the miss of a moved object counts as the move (7de36bf) saved one honest vehicle, lost one catch, and failed a test of the judge.
