# BO2: where lists give a length and a width but no height, honest vehicles are flagged over ten times as often

Found by the developer who fixed [AV9](AV9-lists-without-sizes-are-flagged.md), by leaving each optional field out of all the lists of `town.toml`, with no liars, on seeds 1 to 16.

| left out | flags in 32 hours of driving | with the fix |
| --- | --- | --- |
| nothing | 3 | 3 |
| **height** | **41** | 2 |
| length, width and height | 7 | 2 |
| those, heading, velocity, id, sigma and confidence | 11 | 2 |
| heading and velocity | 4 | 4 |
| one of length, width, heading, velocity, class, id, sigma or confidence, or the sender's own size or heading | 2 to 4 | not run |

**Cause.** A box with a length was filled out with its class's height, and then counted as measured. So every van was surely 1.5 m high, below a car's sensor, and a truck behind one seemed to be in view.
Those made-up heights also showed that a truck's end, when it was called a car, was too low for the truck, which gave 8 of the flags.

**Fix.** A claim says whether its height was given, in views between regions too, and the ballot counts those that were. If two witnesses don't give one, and nor does the judged vehicle, the box also casts the shadow of a 1.9 m van or a 4 m lorry.
No size is judged by such a height. A liar that alone leaves heights out gains nothing, since the witnesses' heights stand.

**Options,** on seeds 1 to 12 with no heights. Catches are of hidden trucks, within 3 s.

| | false flags | catches |
| --- | --- | --- |
| no size is judged by a made-up height | 33 | 74 of 77 |
| and the trees are told that the truck is unmeasured | 23 | not run |
| or a car may be 2.25 m high | 2 | 63 of 78 |
| **or 1.9 m** | 2 | 74 of 78 |

Seeds 17 to 36, which had no part in that choice, give 2 flags without heights and 7 with them.

**Tests.** tests/live/test_missing_fields.py and tests/trust/occluders_test.cpp.
