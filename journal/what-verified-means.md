# What `verified` and `refuted` take, and how the checker knows

**Problem.** By ground truth, 0.03% of the demo's verified objects were "verified on one vehicle's word", and colluders'
phantoms were verified in 72 scenes of the evaluation. `check` scored both and failed neither. Were they breaches?

## The 0.03% was the checker, and it hid real breaches

The checker gave each report to the nearest true object. In the cases that we opened, pedestrians stood 0.2 to 0.5 m apart,
nearer than any sensor can tell, so one was credited with the other's reports. Going by places alone, no verified object in
four recordings (1.0 million) had fewer than two groups reporting near it.

Asking the same of *three* found breaches: 4 in 40 s of `town.toml`, 8 with research-grade sensors, and 10 in 20 s of
`liars/colluders.toml`, with a phantom among them. Two vehicles see something, and its existence climbs to 0.97 while it
is unverified. A third looks and sees nothing. Its miss makes the second witness, and the object turns verified *because it was
contradicted*. The bar of 0.72 for "only two see it" was meant to stop that, but holds only once the miss has lasted.

| rule | breaches, three recordings | verified with nothing there, `town.toml` | well-covered verified |
| --- | --- | --- | --- |
| two sightings, and existence above 0.72 | 22 | 62 | 98.19% |
| three sightings, or two within 300 ms of three, and two rounds old | 0 | 20 | 98.18% |

Always asking for three would be simpler, but an object that one of three leaves out once a second must stay verified. The age
stops three colluders from being verified by the first commit, before the honest vehicles' next reports.

Misses in a merely fair view now count against verifying too. That costs under 0.1% of well-covered objects (0.4% with
research-grade sensors), and took the verified phantoms of four research-grade runs from 56 scenes to 38.

## Other breaches, from asking what an outside scorer would try

| case | cause | remedy |
| --- | --- | --- |
| With up to 300 ms of jitter, 0.7 to 8 reported objects in 10,000 were in no logged scene | An object lingered from when it was measured. A late report's vote went with the next report, and its time was already up. The checker passed over reports over 100 ms late | A sighting shows for a round after it arrives: none missing. The checker looks at reports up to 300 ms late |
| Three identities 0.3 m apart verified a phantom | Each listed the others as cars, so each own position found a free track | A vehicle that holds no spot must take a held track within 1.2 m |

## Refuting real people

A driver may ignore what is refuted, so this error is the dangerous one. Real objects shown as refuted, per 10,000 reported,
over six research-grade recordings of three generators:

| rule | real, refuted | of ghosts with two witnesses, refuted |
| --- | --- | --- |
| two misses and low existence | 8.6 | 74% |
| and not within 4 s of three sightings | 5.5 | 73% |
| and the misses are 5 nats of surprise | 4.4 | 72% |
| and 2 nats more for each vehicle that sees it | 2.7 | 65% |

We took the third, at 4.5 nats to leave room for two witnesses of a pedestrian in a less than open view. With production-grade
sensors the figure is 0.1 to 0.9.

## Three rules of the checkers that were too lax

- **A retired version could stay in use for 500 ms.** No rule allows it, and an old version may carry a higher trust. A stamp
  book no longer reuses one, so any use is a breach again.
- **An object in a scene's margin needed no listed witnesses.** A scene must list every vehicle that went into it, and now does.
  The check is back, and bounds `witnesses` from above as well.
- **The live catch clock stopped whenever trust was null**, so a liar that was never judged passed, even with no fault. Null trust is no
  catch. But a dossier out of reach *must* give null trust, so under faults the strict clock can't be met by any design. It now stops
  only until 1 s after a test's last fault.

The service passed all three as it was.

## The last missing objects

`evaluate --seed 12000000` still found 13 reported objects in no scene. We logged each vote near them, and played research-grade
traffic with up to 150 ms more jitter, which gave 18 in 1.5 million reports. Every case that we opened was the service's fault, and
none the checker's.

| cause | remedy |
| --- | --- |
| Most: at a handoff, the old region accepts a report, and the next goes straight to the new region. The first one's view arrives second, and was refused as late | A refused view casts no votes, but its sightings are owed to the scenes |
| A lone sighting's track is taken, within tens of milliseconds, by a sighting with another velocity | For 100 ms, each scene is checked against the sightings that it owes. One with nothing near gets a track with no votes |
| Alignment moves a far sighting 2.4 to 2.9 m, and a neighbour's gate adds 2 m. Only the holder knew where it was reported, and it looked only at its own tracks | Sightings moved over 1.2 m follow the view, as reported |
| A ghost over 50 m from its road is fused 0.8 m away, just outside its segment's area | Areas overlap by 6 m |

Our earlier guess for the second, a gate on velocity between unlike classes, mended nothing: the classes were alike. For the third,
putting the alignment in each view would be plainer, but a node of 0.1.0 would refuse such views during an upgrade, whereas it
passes over a repeat. Owing costs 1 to 2% of the service's CPU by `perf`, since a sighting close to a track with three witnesses is not watched.
With research-grade sensors, second copies and ghosts went from 29.05% to 29.06% of objects.

The same studies and seeds then lacked none in 33.7 million reports. Nor did fresh seeds: 4.5 million research-grade reports of the
ray caster, and 4.6 million of all three generators with the added jitter.

## Phantoms verified by ghosts

We had put the last verified phantoms down to two colluders. All three cases had one liar. Honest vehicles missed the phantom in
a fair view, which doesn't lower existence, so the liar alone raised it to 0.97. Then two others had a ghost within 1.5 m in the same
100 ms, which made three sightings. Now, while anyone misses an object, three sightings must have stood at the ends of two rounds.
The same runs then verified none, and well-covered objects verified went from 96.234% to 96.229%.

## What is left

- Ghosts that last for two rounds on a phantom's spot, two of them or one beside two colluders, would still verify it.
- A sighting whose track has three witnesses is trusted to stay within 1.2 m for 100 ms, and is not watched.
- Identities 2 m apart count as independent, though two cars can't stand so.

Figures "per 10,000" are from a throwaway scorer that pairs true and shown objects one to one.
