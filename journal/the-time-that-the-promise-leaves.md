# The time that the promise leaves

## The problem

[The learned judge](bars-by-the-judges-count.md) accused 2.3 to 2.6% of a mixed fleet in ten minutes, and the promise is under 2%. Nobody had traced those flags' routes.

## What the false flags were

We played 426 new hours with no liars, in drives of 150 s, and kept every ripe run with its features. Of those, 313 hours were mixed fleets in seven conditions, and the rest raycast's single makes.

| route | mixed fleets | one make |
| --- | --- | --- |
| the ratio: a phantom person | 15 | 1 |
| the broad Beta: a thinned list in a canyon | 9 | |
| the plain rule: a truck, from 2.1 nats under the bar | 6 | |
| the ratio: a truck | 4 | 4 |
| a truck in pieces | 2 | 2 |
| moves; all others | 4; 4 | 0; 1 |
| accused in ten minutes | 2.3% | 1.2% |

Most phantoms were ghosts that lasted 2.5 to 3.5 s, and a third of them were spray in rain. Half of the plain lies were flagged with 0.4 s of the promise left, and with 1.2 s in a thinned list.

The training corpus had misled us. Its first 2,600 recordings are those that the trees were fitted to, and there they accuse a third as many for phantoms in the simulator's mixed fleet.

## The options

These were scored offline, on 415 of those hours and on the lies of 1,800 training recordings. Those lies flatter the shipped trees a little. Each cell is the honest vehicles accused, and the percentage caught in 3 s.

| phantom people | accused, caught |
| --- | --- |
| as it was | 21, 86.1 |
| a bar 0.6 nats higher | 11, 82.2 |
| new trees, with the honest hours in their training, across folds | 20, 87.9; or 10, 79.5 |
| the same, with the neighbours' present misses and ghosts as features | 20, 87.5; or 10, 80.6 |
| every run waits 0.2 s, or 0.5 s if thinned | 13, 83.8 |
| **only a run under two nats above the bar waits so, and not a slow sender's** | 14, 85.5 |

| hidden trucks | accused, caught |
| --- | --- |
| as it was | 13, 61.8 |
| the ratio alone, with a bar 0.6 nats lower | 12, 63.6 |
| new trees alone, with the plain rule's strength as a feature | 10, 63.0 |
| the same, with the neighbours' misses and the haze | 10, 62.1 |
| every run waits 0.2 s, or 0.5 s if thinned | 11, 59.8 |
| the plain rule from 1.4 nats under the bar | 8, 61.3 |
| **from 1.6 nats** | 10, 61.5 |

**Training again gained nothing,** with hard honest cases or with new features. An honest ghost that witnesses deny looks like a lie in all but its length, so the model is unchanged. On 800 new recordings' lies, the wait cost 0.4 points.

A lower bar for trucks was not tried in the judge, since the validation generator's floor had failed at 0.08 nats lower. **That floor also chose 1.6 nats:** at 1.4 it had 51.7% of trucks for 53.

## Canyons

A vehicle whose fix is 3 to 4 m out, and says so by its sigma, is lost and found every second if its list is thinned. Each loss cost it 3 s of the 15 that are free. A shift within three of its own sigmas now costs only the time that it lasts, as one under 3 m always did.

We first guessed that a thinned list never has four close sightings at once, and so never works that time off. Counting the sightings that still stand spared none of four vehicles.

## Phantom vehicles

The ratio put off a plain phantom car for two limits, or 5.6 s. The plain rule now convicts it from the same odds as a truck's.

| from so many nats under the bar | accused in 1,072 hours | of 493 lies, in 3 s | a phantom car before four witnesses, of an unknown make |
| --- | --- | --- | --- |
| never | 2 | 161 | 5.6 s |
| **1.6** | 5 | 315 | 4.6 s |
| about 2.5 | 8 | 384 | 3.5 s |
| about 3.5 | 24 | 425 | 2.7 s |

No time is promised for that lie, so we spared the honest, and it is still later than the 2.7 s of 0.7.0.

## What failed

- **Less for each piece of a lie, if the sensor errs.** At 0.6 to 0.8 of a truck's piece, the scripted hiders had 94.7% in time for 95. One of them is caught by pieces.
- **A wait of a second for lesser misses and phantom vehicles.** Offline it halved the false flags of lesser misses. The scripted liar that hops between cars was then caught too seldom, and so were moved cars.
- **A phantom's speed** would spare the spray, which moves at 6 to 14 m/s. We left it out, since a liar can carry its phantom along with it.

## The measurement

**The promise is still not kept, and the real judge gained far less than the offline scores said.** On the [last measurement's](bars-by-the-judges-count.md#the-last-measurement) seeds, 578 hours had 60 accused where they had 62, which is within chance.
The offline options were picked on the same few honest cases that scored them. And the plain rule for phantom vehicles accused four, who had not been accused before.

| paired seeds, before and after | hours | accused | trucks, phantom people and moved cars in 3 s, after |
| --- | --- | --- | --- |
| mixed fleet | 178 | 25, 24 | 58, 86 and 79%, each within a liar of before |
| mixed fleet, ten-minute drives | 81 | 13, 10 | |
| one make | 176 | 12, 14 | 74, 97 and 96%, each within two liars |
| one make, ten-minute drives | 143 | 12, 12 | |

In 19 hours of long drives in canyons, two were down-weighted where four had been. So a thinned list there can still use up its free time.

These are of unread seeds, with 0.7.0 after the slash. All but the hours are percentages.

| traffic, seed | hours | accused in ten minutes | trucks | phantom people | moved cars | honest time with no weight |
| --- | --- | --- | --- | --- | --- | --- |
| **mixed fleet,** 10010000 | 181 | 2.2 (1.5-3.2) / 4.7 | 56 / 51 | 78 / 80 | 76 / 74 | 2.1 / 2.1 |
| simulator | 107 | 1.6 (0.8-2.8) / 2.8 | 78 / 73 | 91 / 85 | 76 / 74 | 2.1 / 2.1 |
| raycast | 74 | 3.1 (1.9-5.1) / 7.4 | 33 / 27 | 64 / 74 | 76 / 75 | 2.1 / 2.1 |
| fine | 26 | 1.3 (0.4-4.6) / 2.5 | 65 / 59 | 81 / 84 | 82 / 78 | 0.5 / 0.5 |
| rain | 26 | 5.0 (2.6-9.7) / 9.2 | 41 / 35 | 88 / 88 | 70 / 68 | 0.5 / 0.5 |
| fog | 26 | 2.5 (1.0-6.4) / 3.2 | 38 / 12 | 56 / 61 | 79 / 79 | 0.5 / 0.5 |
| night | 26 | 1.3 (0.4-4.6) / 3.8 | 38 / 38 | 85 / 85 | 73 / 73 | 0.5 / 0.5 |
| low sun | 26 | 0.6 (0.1-3.6) / 2.5 | 62 / 62 | 80 / 83 | 77 / 77 | 0.5 / 0.5 |
| canyon | 26 | 2.5 (1.0-6.4) / 6.9 | 65 / 47 | 62 / 72 | 74 / 67 | 12 / 12 |
| jam | 26 | 1.9 (0.7-5.5) / 4.4 | 67 / 67 | 90 / 80 | 76 / 79 | 0.4 / 0.4 |
| raycast's one make for ten minutes, 10100000 to 10100003 | 57 | 1.8 (0.8-3.8) | | | | 0.04 |
| the yard, 9550000 | 7 | 0 (0-9.1) / 4.8 | 71 / 48 | 74 / 58 | 79 / 79 | 0.7 / 0.7 |
| exact sensors, 10200000 | 14 | 0 (0-4.5) | 97 | 100 | 97 | 0.25 |

Each condition has only 8 to 46 liars of a kind. Of the mixed fleet's 24 accused, 10 were for trucks and buses, and 6 for phantom people.
