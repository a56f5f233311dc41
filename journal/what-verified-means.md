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

## What is left

- With research-grade sensors, two colluders and an honest vehicle's ghost on the same spot are three sightings. That verified a
  phantom for a few scenes in 5 of 60 runs of the simulator, each of 30 s. It did in none of 40 on the other two generators, and none of 130
  with production-grade sensors.
- Two of those 60 runs each lack one ghost, from a late report with the next within 20 ms. In one, the next report gave its track to a
  passing car. In the other, the segment's region never fused the late report, probably because the next overtook it at a handoff. Our
  guess, a gate on velocity between unlike classes, mended neither, and was not kept.
- Identities 2 m apart count as independent, though two cars can't stand so.

Figures "per 10,000" are from a throwaway scorer that pairs true and shown objects one to one.
