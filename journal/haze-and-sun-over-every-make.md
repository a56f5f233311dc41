# Haze and a low sun, counted over every make

In fog, a mixed fleet accused 24 of the simulator's 1,096 drives and 65 of raycast's 785, after [the cures for fine weather](unlike-makes-and-thinned-lists.md). Most had no horizon for the truck that they lost.
The poll asks for three groups that are blind from the same range, to the same class. Radars outvoted them, each make was too rare alone, and one lucky sighting ends a lapse.

`trust/weather` asks less of each group: only that it lately lacked a vehicle beyond all that it lists, or lowered its range, and sees nothing far off. It takes the range from their mean reach.

| accused, of 548 and 393 drives of 100 s | fog | banks | low sun |
| --- | --- | --- | --- |
| before (half of eight drives) | 12, 32 | | |
| haze | 5, 23 | 10, 24 | 26, 23 |
| smaller objects count slowly in haze; a lowered range counts outside a bank; a loose count of the sun | 4, 11 | 3, 12 | 7, 21 |

Two settings were tightened after that, since they fired in fine weather. Fog was [measured again](../docs/detection.md), and banks and the sun were not.

- **The sun** is where more groups are dazzled than on the opposite point. With three groups and a margin of one, it lost 2 of raycast's 25 hidden trucks in a test's cell. It now takes four, and a margin of two.
  Raycast's sun dazzles only two or three groups in a region, against one by chance, so it is seldom found. Regions would have to share their counts.
- **Haze** in one group of seven lost a truck in CI's floor on flatland. It now takes two in nine.
- With no floor, haze came to under 9 m and freed a hider in a square. It is at least 10 m.
- A range that is always short shows no haze. It must be under what the group has claimed or shown.

The price is that a liar in fog answers only for the nearer half of what it sees. What remains on raycast is trucks lost at 10 to 15 m for seconds, in fog of 19 m. A hider sends the same.
