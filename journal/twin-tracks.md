# Twin tracks and crowds

**Problem.** At the hot intersection, 68 of 10,000 verified objects were second copies of another, a bus among them. `check` gave each
object to its nearest true one, so it never showed this. One stray sighting starts a second track. Once three vehicles see each, the
cost of thin support is zero for both, and each is the nearer for half of the vehicles, for ever.

Figures are per 10,000, from a throwaway scorer that pairs true and shown objects one to one. The options were tried in a working
tree, and only the chosen one was committed (270a7c7).

## Merging

Means of `town.toml`, the same without velocities or boxes, and `intersection.toml`:

| option | verified copies | reported, with no object of its own | seen by three, not verified | id changes |
| --- | --- | --- | --- | --- |
| before | 24 | 60 | 240 | 92 |
| merge vehicles' tracks within 1.7 to 2.3 m, and never people's | 18 | 58 | 216 | 58 |
| and people's within 0.7 m | 3.0 | 129 | 336 | 126 |
| the same, unless a report listed both in the last 2 s | 10 | 67 | 221 | 60 |
| the same, in the last 0.5 s | 3.8 | 80 | 228 | 58 |
| **chosen: 0.6 m and 1 s** | 4.7 | 71 | 222 | 61 |

All but the first also keep a person's sighting on the track of that vehicle's last one there, which is most of the gain in ids.
A sensor's error on an object lasts for seconds, so this needs no sender's ids, and a liar gains nothing by changing them.

Our first guess was a cost that goes on falling with the logarithm of a track's support. At the intersection it removed the copies
(67 to 0.5), but well-seen people then took their neighbours' sightings: those seen by three and not verified went from 39 to 123.
Distance can't tell two people from two tracks of one. A single report that lists both can.

On the other two generators, production-grade:

| | verified copies | lingering copies | id changes |
| --- | --- | --- | --- |
| flatland, five makes | 16 to 4.1 | 95 to 57 | 61 to 55 |
| raycast, six makes | 8.4 to 4.1 | 207 to 104 | 202 to 122 |

False flags and catches moved by no more than chance (`evaluate --scale 0.15 --seed 4100000`: 96 honest vehicles flagged before, 86
after). `replay` took the same CPU to within 3%. Two more bytes had pushed a track from three cache lines to four, and an assertion now guards that.

## Fusing was never worse than one vehicle

With research-grade sensors the fused error was sometimes above a single vehicle's: 0.72 against 0.69 m on one flatland make. The score took
every shown object within 2.5 m of a true one for that object. A scene gathers all vehicles' ghosts, up to 65% of what it shows, and counts a
well-seen object once, where the reports count it once for each vehicle. With each true object scored once, that make gives 0.38 against
0.68 m. Nothing in the service changed for this, and the ghosts now have a score of their own.

## Headings

A velocity over 2 m/s overrode a box's heading, so one noisy sensor turned parked cars, and their shadows with them. The bar now rises
as reporters get fewer. An object with no heading or motion starts along its reporter's road, and not due north. On raycast, verified vehicles
over 20° off their axis fell from 18% to 4.5%.

## Ghosts that linger

A one-frame ghost that nobody denies stays for 600 ms, like any believed object. Asking three rounds of sightings for that took 2 to 23% of
ghosts out of the scene, but left out 6 to 29% more real objects that were reported in the last half second. An unverified ghost costs a driver less
than a lost person, so we left it.
