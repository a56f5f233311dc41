# Excuses for a miss

## The problem

The survey declined to judge, or cast a shadow, on the accused's word alone. In other places it took a guess for a measurement, and blamed the honest.
We listed every such condition, and asked what bears it out.

| the survey | now rests on |
| --- | --- |
| judges nothing outside a claimed range or field | the enrolled profile, and the vehicle's own confirmed sightings round the place (J50) |
| aims the field by the vehicle's heading | two witnesses' view of its body, where there is one (J30) |
| excuses a blind sector | the sector being wider than the object, with nothing listed in it (J30) |
| puts the sensor at the vehicle's height | no less than 85% of what two witnesses see, up to a car's |
| excuses what lies beyond the end of a list | the list being full, or lacking much (J16) |
| excuses everything while a box is over the sensor | others' knowing of both vehicles (J23, J31, J58) |
| casts the shadow of what only the vehicle lists | its not being voted down, clutter included, nor touching the vehicle (J33) |
| lays a box with no heading along the road | nothing, so it casts a disc's shadow too (J13, RJ2) |
| judges from 1 m out | its not being an enrolled roadside sensor (J59) |
| judges a report whose position is out | four sightings astray, or two and its own sigma (J57) |
| excuses another level, or a wall | the map |

Three excuses still rest on the vehicle's word, since an honest vehicle could say the same and nobody could tell. It may claim a short range or a narrow field, and list nothing
outside it. It then has no vote there, and a profile forbids it. It may list a box where no two witnesses can look. And it may give the size of a box that no witness measures.

## What it cost

All figures are for production-grade sensors, with `--seed 8100000 --seconds 100 --makes 200 --drives 48 --lie-runs 48`. Triples are flatland / raycast / validation.
The simulator's figures did not change. Five accused more or fewer is noise.

| | accused | trucks in 3 s | phantoms in 3 s |
| --- | --- | --- | --- |
| before | 26 / 28 / 25 | 71 / 56 / 58% | 89 / 91 / 94% |
| after, with the first changes to matching | 27 / 31 / 25 | 71 / 57 / 59% | 88 / 90 / 95% |

A dossier holds five more numbers, and lone clutter now costs its neighbours a view.

## What failed

Flatland's vehicles drive through each other, and start on top of each other. One inside a bus is blind, and witnesses see only the bus.

- Asking others to know of both vehicles, with no exception, accused 67 on flatland. The exceptions are a witnessed box that is 1.4 times as long, and a vehicle that shares under
  two sightings. Such boxes are also still left out of the other findings. That gave 25.
- Taking every short list for uncut accused 13 honest vehicles in flatland's runs with liars, where there had been 7. A short list is often the only sign of a box that nobody
  sees. Asking that it lack no more than half of what it lists gave 6.
- A car's whole disc cost 2 points of flatland's phantoms. Ending its shadow at anything that the vehicle sees past it cost none, but an adult who shows over a car says nothing of
  a child. Only things no taller than the car count, which costs one point.

## Attempts at the rates

None moved the curve of catches against false flags, so none is kept.

| | accused | trucks in 3 s |
| --- | --- | --- |
| as kept | 27 / 31 / 25 | 71 / 57 / 59% |
| occluders placed by the vehicle's own sightings, within 1 m of the witnesses' (committed, then removed) | 27 / 28 / 28 | 70 / 55 / 58% |
| a make misses no more over a car than behind one | 27 / 34 / 27 | 73 / 58 / 62% |
| a plain view over cars, if the make loses under 0.7% of trucks behind them (committed, then removed) | 27 / 35 / 31 | 74 / 59 / 62% |
| both, with room for a taller box than was listed | 27 / 34 / 27 | 73 / 59 / 65% |
| the same under 2%, and not over a box that rises well above the sensor | 27 / 34 / 36 | 75 / 59 / 68% |
| both, under 2%, with no such room | 27 / 42 / not run | 78 / 61 / 69% |

Placing occluders halfway, or mixing in the vehicle's own sizes, caught no more either.

We printed every look at each of the 138 trucks that flatland and raycast missed. Few were hidden by a misplaced box, as [we had thought](trees-over-runs.md). About half were
behind a car, in a make that nearly always sees over cars. The honest misses that look the same are behind a van, in lists that give no sizes. Taking every such car
for 1.9 m high, on a later judge, cut the accused from 29 / 28 / 40 to 26 / 24 / 38, and flatland's trucks from 71 to 59%. Lists with heights would settle it.
