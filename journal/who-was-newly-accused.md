# Who was newly accused, and why

## The problem

[On a large set](floors-under-detection.md), the judge with visibility accused 93 honest vehicles where 0.5.0 accused 82. Flatland went from 12 to 20.
Figures are for that set, `--seed 7300000`, unless a line says otherwise.

We listed both judges' accused, and printed each new one's looks and findings. That was quicker than bisection, and showed two causes.

**Covered sensors.** Flatland's vehicles drive through each other. Seven of its ten newly accused had another vehicle over their sensor. Four rules dealt with that: overlapped, blinded,
entangled and smothered. Each had gaps. A car inside an 8.6 m truck fell under none, since the truck had to be twice as long, and a smothered vehicle's misses still counted in its pairs.
In 0.5.0 the end of a short list excused what they let through. Visibility took that excuse from a list that has shrunk, so that a hider can't fake fog, and remembered the old range four times as long.

**Real objects that one vehicle sees.** The rise on the other generators is mostly phantoms. 0.5.0 discounted a denier that lists something near the line of sight, or misses much.
Those discounts were removed after a trial on 3,214 drives, which was too few to miss them.

## One rule for a covered sensor

`cover_of` says on whose word a box lies over the sensor. The weaker the word, the blinder the vehicle must be. The excuse is always the same: no miss counts, and it has no say.

| step | flatland's accused | null trust |
| --- | --- | --- |
| before | 20 | 1.23% |
| three grades of word: its own, another's, two witnesses' | 20, of which seven were new | 1.25% |
| the same, and a shrunk list keeps its excuse. Not kept, since it frees a hider that fakes fog | 16 | |
| its own word and another's together count as two witnesses' | 12 | 1.44% |
| the old range fades at 2 m/s again | 11 | 1.44% |
| without the case in which its own body was matched to a longer box that it lists. Not kept | 14 | |

So a hider with an accomplice that says it stands on the same spot loses its weight, and is not flagged. An honest heap sends the same reports.
`tests/live/test_covered_sensors.py` has the two commonest cases. A count of the accused that CI can afford would not see either.

## Denying what one vehicle sees

| a denier | accused in raycast's four runs with such cases | of 721 poor sensors | phantoms in 3 s, of 520 | moved cars, of 545 |
| --- | --- | --- | --- | --- |
| as it was | 12 | 12 | 489 | 516 |
| counts 0.7 nats less if its view is not plain | 10 | 13 | 484 | 514 |
| has no say beyond its own lapse on that point of the compass | 10 | 10 | 487 | 516 |
| counts less as it lacks more, as in 0.5.0 | 11 | | | |
| the middle two (kept) | 8 | 12 | 483 | 514 |

0.5.0 caught 485 and 515. One or two accused either way is noise: marginal runs come and go with any change.

## What failed

| tried | accused | caught in 3 s on flatland and raycast |
| --- | --- | --- |
| any vehicle with the nearer centre may be in front, and not only a tall one | one fewer, one more | 3 trucks fewer, of 354 |
| a jump goes on through a miss only beside a like sighting ("Go on with a jump through a miss only beside a like sighting", reverted) | one fewer of 721 poor sensors | the same, but a unit test's moved car went free |

## Less code

A miss behind a vehicle's own clutter is now noted in its pair with no evidence, as a truck's in a poor view is. That replaced the memory of excused vanishings and the test for a blink.

Boxes are now made one look at a time, and not in columns. By a profile of one run that takes 2.6% of the time, where it took 1.5%, and is a hundred lines shorter.

We switched off 19 rules of the pairs, the findings and the broad score, one at a time. The unit tests alone noticed 13, so visibility has not made those needless.
The other six were not tried against the live tests, and stay: `missed_for_s`, `is_flood`, `hear_deniers`, `awaits_verdict`, `limit_creep` and `hides_in_bulk`.
Without standing views a report cost 5 to 18% more, in one run each on a busy machine. They stay, without their hash table.

In the end the large set accuses 77: 20, 12, 26 and 19 on the simulator, flatland, raycast and validation. That includes other changes to the tracker made meanwhile.

## On a seed that guided nothing

With `--seed 5900000 --drives 40 --lie-runs 30`, 52 were accused, and 51 by 0.5.0. In 3 s, 371 trucks of 546 were caught (0.5.0: 372), 773 phantoms of 804 (777), and 772 moved cars of 814 (776).
That was one step before the last: a lapse on a point at first also took away the say against what several list, so colluders' phantom silenced its own deniers.
