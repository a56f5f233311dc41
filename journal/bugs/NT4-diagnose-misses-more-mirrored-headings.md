# NT4: `diagnose` passes more vehicles whose objects' headings are mirrored

Found by a tester of the operator's tools. It is a small regression from [KT3](KT3-diagnose-blames-the-stock-town.md)'s fix, whose cost is not recorded there.

**Promise.** `diagnose` finds objects' headings that are in another convention (docs/diagnose.md).

**How it showed.** In the town, 20 of 60 vehicles give objects' headings counter-clockwise from north. In two recordings of 15 s it named 18 of 40, where it had named 23. In three of a minute it named 48 of 60, where it had named 49.
Headings from east, in radians or 20 degrees out were named as before.

**Control.** With sound headings, neither program names anyone.

**Cause.** From reading: `HeadingCheck::verdict` in src/tools/diagnosis/headings.cpp now counts every heading within 24 degrees as right. A vehicle that mostly sees traffic going north or south, where the mirror agrees,
then reaches four fifths of the best fit, though all its crossing traffic is 180 degrees out.

**To repeat.** Simulate the town with 60 connected vehicles and seed 1 for 15 s, negate the objects' headings of every third vehicle, and run `diagnose`.

**Fix.** No tolerance was the cure, since a heading on which two conventions agree is evidence for neither. Each convention is now weighed only by the headings that it would turn by 48 degrees or more, and must win
three to one. With none of those, the check is not counted as made.

| mirrored vehicles named, of 40 | 15 s | 15 s, another seed | a minute |
| --- | --- | --- | --- |
| before | 29 | 27 | 35 |
| after | 36 | 35 | 40 |

No sound vehicle was named for a convention.

**Test.** `test_mirrored_headings_of_objects_are_named_though_most_traffic_agrees_with_the_mirror` in tests/live/test_diagnose.py.
