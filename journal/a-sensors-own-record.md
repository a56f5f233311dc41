# A sensor's own record says what it can see (G19)

**The problem.** `python3 -m bench.adversary.plain` draws streets with nearly exact sensors, one plain liar and two clear witnesses. On seeds 0 to 1999, 85% of hiders and 94% of inventors were flagged in time,
and 146 liars not in 8 s. Traces of about 130 showed these causes, largest first:

1. Only a make that five other groups show to be flawless answered for a car or person that it dropped beyond 27 m. Most streets have fewer senders.
2. The trees were fitted on sensors that slip, and never give over 3.5 nats for a person beyond 30 m. Two such votes make a strength of 0.6, which no length of run turns into a flag.
3. A view that is clear from a vehicle's middle is not so from its front.
4. A phantom vehicle in the next lane passed for a piece of its neighbour, and one beyond 44 m for a wrong range, even from an exact sensor.
5. The end of a list excused dropping the farthest truck, if two more objects lay beyond the list. They counted even when other traffic hid them.
6. A margin of 0.8 m round every vehicle swallows a person whole.
7. One vote of 1.3 nats, from a vehicle that could hardly see the object, levelled two witnesses.

**The design.** While a vehicle's record is spotless, its miss in a plain view has at least 5.4 nats, as far off as it lists a known object that is no easier to see. That holds for a lone claim and for what it has dropped,
and never for a real object that it has not listed. It answers for what it dropped at a range at which it had it. An exact sensor gets the narrow margin, if the view from its front is clear too.
One miss of under 1.8 nats is no ally of a hider.

**What failed.** We replayed 480 honest streets with exact sensors that lose their sight, or lack it in one way. These are the vehicles flagged, of about 220 in each row.

| the sensors | before | on the record alone | and only while nothing else is lacked |
| --- | --- | --- | --- |
| lose people as dusk closes in by 4 m/s | 12 | 26 | 12 |
| lose all as fog closes in by 6 m/s | 3 | 8 | 3 |
| see people far only ahead | 11 | 14 | 11 |
| see trucks farther than cars | 7 | 9 | 7 |
| see no far people | 3 | 4 | 4 |
| are suddenly dazzled on one bearing | 61 | 67 | 64 |
| lose two dark objects early, each at its own range | 15 | 22 | 20 |
| five other kinds | 12 | 13 | 12 |

So a record holds only while no other group nearby has lacked a known object for half a second in the last ten, nor the vehicle itself two. That lost no catch in 1,200 streets.
The nine more that were still flagged lacked one object in a plain view while nothing else was amiss, or alone listed one, which is what a plain liar sends. Liars in company spoil each other's calm, and are judged as before.

Applying the record to objects that were never listed flagged honest vehicles for a train's far wagon, and for a bus alongside a truck. So did the narrow margin for trucks, since some sensors order shadows by their centres.

**The result,** on seeds 20000 to 21999, which were not studied. Each cell is the share flagged in time, with those still free after 8 s.

| | streets | 0.6.0 | now |
| --- | --- | --- | --- |
| hidden trucks | 501 | 97.2% (13) | 99.2% (2) |
| all hiders | 1,000 | 85.9% (106) | 97.5% (19) |
| phantom people | 499 | 99.6% (1) | 98.0% (7) |
| all inventors | 1,000 | 97.7% (11) | 97.7% (15) |
| views that are clear wherever the sensors sit | 1,647 | 92.7% (84) | 99.5% (5) |
| views that are clear only from a vehicle's middle | 353 | 87.5% (33) | 89.0% (29) |

Both flag the same four honest vehicles, each for a truck or bus that it lacks.

**Left.** All ten late phantom people are in the last row. Since FA1 and FA2, a long or high witness has no vote where a sensor at its front, or one that can't look down, would miss a real person. Only an enrolled mounting could win those back.
A few short slips still give back every allowance, and a phantom person goes free if neither witness is seen to detect people so far off.

**A second try at the slips.** Most of an exact sensor's slips are objects that it loses when they are half hidden. Leaving those out caught 5 more of 1,500 plain liars in time, but accused 3 honest vehicles in 200 streets of `bench.streets`, where 1 was.
Such losses are the only sign that a sensor is not where the judge casts its rays from, so they count again.

**Tests.** tests/live/test_random_liars.py. Its last two streets, and tests/live/test_open_plain_lies.py, are expected to fail.
