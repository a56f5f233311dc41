# PB14: `diagnose` has no check of sizes

**How it showed.** A car that sent half of every size, as simulators give a box's extent, was flagged by `replay` and passed by `diagnose`.

**Cause.** Sizes are judged, and no check compared them with anything.

**Fix.** `SizeCheck` compares each side with the three nearest neighbours' for the same object, and with the class's. Sizes that no object of the class could have are a fault by themselves, so a whole fleet may share it.
A smaller error needs both to agree.

**Figures.** In 15 s of the town, 40 of 120 vehicles were given each fault. 0.7.0 named none, and no sound vehicle is named now.

| fault | halved | in feet | length and width swapped | length halved | its own size halved | all times 0.7 |
| --- | --- | --- | --- | --- | --- | --- |
| named | 40 | 40 | 40 | 35 | 31 | 14 |

**Tried first.** Judging a vehicle's own size by its neighbours alone named six sound ones, whose neighbours were the faulty ones. It must now fit no class either. With people among the samples, whose boxes are square,
only 11 of 40 swaps showed.

**Tests.** `test_wrong_sizes_are_named_however_many_share_them` and the next, in tests/live/test_diagnose.py.
