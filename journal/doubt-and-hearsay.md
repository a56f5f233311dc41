# Doubt and hearsay

## The problem

The judge took its best guess of each box for a measurement. A guess that was too small got a real pedestrian refuted and her witness flagged. Where honest
vehicles left a field out, the guess was whatever one liar said.

## The design

Each vote notes whether it agrees with the rest on size, heading and velocity, and each ballot counts those that do, and those that name each family. A field
enters the reference only if two agree. The rest is hearsay. A count of givers would not do: two givers who dispute a size have a mean that neither gave.

An object keeps its likeliest box as the target of rays. If its size or heading is in doubt it gets a second, largest box, which only casts a shadow.
One box can't serve as both, since a truck that is hidden end-on would show as a disc.

## What it cost

These are four production-grade generators, with `--seed 8100000 --seconds 100 --makes 200 --drives 48 --lie-runs 48`. The trucks' gain is that of
[G23](bugs/G23-the-demo-breaks-a-promise.md). The lost phantoms are mostly flatland's, where four makes in ten give no boxes.

| caught in 3 s | hidden trucks, of 860 | phantoms, of 1,264 | moved cars, of 1,291 |
| --- | --- | --- | --- |
| 0.4.0 | 607 | 1,203 | 1,203 |
| a disc for every vehicle with no heading | 621 | 1,183 | 1,203 |
| the same, but none for cars (kept) | 622 | 1,189 | 1,204 |

The kept judge accused 92 honest vehicles in the drives with no liars, and 0.4.0 accused 91. With discs for cars, the judge caught 6 fewer liars than 0.4.0 and accused 3 more honest vehicles, so we left them out at first.
[Excuses for a miss](excuses-for-a-miss.md) has how they came back.

A look now reads three cache lines of a track, and not two.

## What gained nothing

- Ending a disc's shadow at things that the vehicle sees past it gained a point of flatland's phantoms at most. It stays, because it is sound.
- A heading from the way that a vehicle creeps, and a disc of 14 m for 19 m, changed no count by more than one. Neither is committed.
- A second box for objects that one witness sees, and the judged vehicle doesn't, cost 6 points of flatland's trucks.
