# One sun for the whole city

## The problem

A low sun accused 27% of raycast's mixed fleet in ten minutes, against 6.5% in fine weather. We printed the pair behind each of the 36 accusations. 29 were misses within 35° of the sun, and 21 were of cameras.
Unless a line says otherwise, figures are the accused among 1,424 drives of `fleet/raycast/low_sun` with `--seed 8800000 --seconds 100 --makes 200 --drives 16`, which guided the work. Fine weather accuses 13 there.

The signal was plain. Towards the sun, cameras lacked 33 to 45% of the known objects in open view, and 2% on other sides. Lidars lacked 5%, and radars no more than elsewhere.
But [two](glare-and-banks-of-fog.md) [rules](haze-and-sun-over-every-make.md) looked for it, and both missed it. One wanted three of the judged vehicle's make blind on one point of the compass. The other counted every make, so it needed a margin over
the chance lacks of all of them. A region has five cameras or so, few face the sun at once, and each region had to find it for itself, again and again.

## The design

One rule replaces both, and 16 of the 22 polls.

- Each group has a say on each point, from −0.25 to 1. A lack beyond all that it lists there raises it, if it sees the like farther off on another side. A far sighting lowers it.
- Where the says of any one make pass 2.5, the sun stands for a minute, for every make. So it takes three groups.
- A dossier carries the seconds that are left, so the next region or leader knows. Only fresh says renew them, so a rumour can't keep itself up.
- It excuses no miss between two farther sightings under 40° apart, since glare is wider than that.

We chose the constants by replaying the printed lacks and sightings through 178 random settings, for the most accusations covered with under 1% of bearings sunward in fine weather. No setting covered over 42 of 78
from one region's word alone, which is why dossiers carry it.

| each against the second row | accused |
| --- | --- |
| before | 84 |
| says that pass 2.1, carried, with no excuse short of a sighting on the same point | 38 |
| not carried | 54 |
| lacks of trucks count too. Not kept, since hiders pick trucks | 37 |
| so do lacks of what one other sees. Not kept | 36 |
| all makes' says are added too. Not kept | 37 |
| an excuse unless all three points show a farther sighting. Not kept: it frees nearly every hider on that side | 29 |
| an excuse unless two farther sightings bracket the miss | 35 |
| the same, and says must pass 2.5, so that two colluders and a chance lack are too few | 40 |
| the same, and the lack must be nearer than the like on another side (kept) | 40 |

The second row accused 19 honest vehicles in the simulator's twelve runs of lies, where there had been 9: one sighting just outside the glare spoke for its whole point. The bracket gave 7.

Liars under that sun were not freed. With the bracket, 183 of the simulator's 225 were caught in time (181 before), and 92 of raycast's 129 (90). Leaving a dazzled witness its vote caught three more. We did not, since it could then refute a real person.

## A wrong guess

We took the mixed fleet's fine weather for proof against false suns. But a list that is cut to its nearest 40 lacks things beyond it on every side, and so do fog and a poor sensor.
Without the last row's test, 45% of bearings were sunward in one make's fine weather, and 8 of 25 hidden trucks were caught where 14 had been. A live test's floor found it. With it, none is sunward and the 14 are back.
Research-grade sensors still show a sun on 6% of bearings. Asking only for a farther sighting of any class left 48% there, and subtracting the opposite point changed nothing.

## On a seed that guided nothing

With `--seed 4600000` the gain is much smaller, and the aim of 2% is far off.

| accused in ten minutes (vehicles) | before | after |
| --- | --- | --- |
| raycast, eight drives of 100 s | 26% (39) | 22% (31) |
| raycast, four of 600 s | 16% (59), with 25 flags held | 9% (35), with 10 |
| the simulator, eight of 100 s | 6.4% (12) | 5.4% (10) |

Of the long drives' cameras, 39 were accused and now 14. Of their roadside sensors it was 8, and is 10. Liars caught in time stayed at 68% of 151 and 86% of 242. We did not read that seed's cases.

## What is left

- The first vehicles to be dazzled, before three have shown it. A drive of 100 s is mostly such a beginning, so its figure overstates a long one's.
- Raycast's roadside sensors are the simulator's, whose sun is at 257° while raycast's is at 110°. So that generator has two suns, and a region has only two such sensors to show the second. They were 8 of 32 accused in one run. We left the generator as it is, so that figures still compare.
- Three colluders of one make can fake a sun, and it now reaches other makes and, for a minute, other regions. A wall that three lack things behind looks the same.
