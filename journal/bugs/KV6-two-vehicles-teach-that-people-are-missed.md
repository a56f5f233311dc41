# KV6: two vehicles that list drivers as pedestrians for 3 s free a later phantom pedestrian

Found by a tester of the clients and connectors.

- **Promise:** a phantom pedestrian is caught within 3 s, and no two groups move a learnt rate (docs/promises.md, docs/trust-method.md).
- **How it shows:** two of eight standing cars list a pedestrian inside each vehicle, as a camera does that sees drivers. Both are flagged after 2.3 s. A third then invents a pedestrian in the open, before five honest witnesses.
  It is never flagged, and its trust stays at 0.9, or 0.6 for some places. That holds even if the two stop at 3 s and the phantom comes 200 s later, or if the two are of another make. `replay` and a live cluster both show it.
  It needs a street with no real pedestrian in view. With one, the phantom is caught after 2.4 s.
- **Control:** with no drivers listed, with drivers from one vehicle only, or with drivers for only 1 s, the liar is flagged after 2.2 s.
- **Cause,** from reading alone: until the two are flagged, each driver has two witnesses and is not refuted. So `Survey::run` in src/service/trust/survey.cpp counts the honest vehicles' misses of her in their rates for small objects.
  Those rates then weaken every vote against a person, and only sightings of real people bring them down.
- **To repeat:** stand eight cars on an ellipse of 22 by 16 m round a truck, each listing all the rest at 10 Hz. Two add a pedestrian 0.9 m ahead of each car's centre. From 5 s, a third lists one 12 m east and 4 m south of the truck's centre.

**Cause,** confirmed by a trace. Few vehicles have a view of any one driver, so the two were seldom outvoted, and every honest miss was tallied. The rate for people in the open rose from 5% to over 80% in a second,
and each miss of a person fell from 5.9 nats to 3. The census drops two groups' tallies, but two groups' word had filled everyone else's.

**A fix that was undone** (886bedf7). A view is tallied only if three others see its object. That holds for hits as well as misses, so that the rate is not biased, and for every class, since cars can be invented too.

**Cost.** A street with few vehicles learns more slowly. These are the vehicles accused on seed 8100000, with the fixes of KJ6 and KJ8 too. No share of catches moved by more than one point.

| traffic | before | after |
| --- | --- | --- |
| simulator | 13 | 13 |
| flatland | 19 | 19 |
| raycast | 23 | 24 |
| validation | 22 | 23 |

In 300 replays of three to eight standing vehicles that lose 5 to 30% of their sightings, six were down-weighted before and seven after.

**Open.** Where only three vehicles meet, no rate was then learnt at all, and five times as many honest ones were down-weighted (NJ8). Three vehicles that list drivers still freed the phantom, too.

**Test.** `test_vehicles_that_list_drivers_as_pedestrians_free_no_later_phantom` in tests/live/test_clear_views.py is expected to fail.
