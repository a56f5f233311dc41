# OM1: reported objects were missing from a mixed fleet's scenes

**How it showed.** `evaluate --only fleet/simulator/canyon/default --seed 8800000 --makes 200 --drives 0 --lie-runs 4` gave one `object_missing`. Only a cell's first four runs of lies check scenes, so
larger studies had looked no harder. We ran those four for the seven `canyon`, `jam`, `yard` and `rain` cells, at every hundredth seed from 9100000 to 9101500. These 448 runs of 30 s lacked 14 more objects.

**Cause.** The tracker watches a sighting for two rounds, and gives it a track of its own if others draw its track away. That had five holes.

| each change added to those above | missing, of 15 |
| --- | --- |
| a sighting is still watched once it has been given a second track | 15 |
| so is one in the box of a long vehicle that three see | 12 |
| the watched are checked before each scene, and not only at the end of a round | 7 |
| parts that are joined into one vehicle stay in the view, with no votes. The box is the one that scenes show, and the limit leaves 0.1 m for rounding | 1 |
| sightings within 2.2 m of a track that three see are watched too | 0 |

The first row was our reading of the first case, and it mended nothing alone: the second track left between two ends of rounds. The name of the cell misled too, since three of the 15 were outside canyons.

**Watching everything.** Most sightings are of the last kind. We estimated that a watch for each would cost 5%, and megabytes of cache in a crowd, so it was not built. A round's sightings near one track are instead watched as one disc.
Joined parts reach neighbours as repeats already did, so the format of views is unchanged.

**Cost.** A report went from 385,986 to 388,831 instructions in a street, and from 512,540 to 514,233 at the junction. In the first 112 of those runs, surplus objects went from 23.73% to 23.77%,
lies caught in 3 s from 75.2% to 74.9% of 1,936, and the accused from 38 to 37. Another 136 runs on new seeds lacked nothing, where the old rate would give about five.

**Tests.** `tests/tracker/shown_test.cpp`.

**Still possible, by reading.** A long box whose centre is outside a scene's area can stand for a sighting inside it. A sighting that `drop_heaps` drops is covered only by its neighbour's watch, which may be 1.1 m off. No run showed either.

## What else those runs showed

They had 94 scenes with `thin_cover_decided`. In each that was listed, two groups reported the object, so none was verified on one vehicle's word.

- **Most were the checker's.** A thinned sender at 1 Hz may omit an object from its next report, so its listing stands for 2 s. The checker allows for that by the interval before a report, and a sender's first has none. Giving it the interval that follows leaves 35, in six cells of 112.
- **The rest are open (OM2).** We opened two, both real cars in a jam. A truck beside the car was listed by distant vehicles, and it seems that one such box went to the car's track and made its third witness. The car's class or size changed just then. We did not print the votes.

Four scenes had `phantom_verified`, all in rain, and we opened all of them. Several lidars listed the same ghost behind a car, at 8 to 15 m/s, and it passed over a liar's standing phantom. The ghost had been verified before it got there.
