# NT4: `diagnose` passes more vehicles whose objects' headings are mirrored

Found by a tester of the operator's tools. It is a small regression from [KT3](KT3-diagnose-blames-the-stock-town.md)'s fix, whose cost is not recorded there.

**Promise.** `diagnose` finds objects' headings that are in another convention (docs/diagnose.md).

**How it showed.** In the town, 20 of 60 vehicles give objects' headings counter-clockwise from north. In two recordings of 15 s it named 18 of 40, where it had named 23. In three of a minute it named 48 of 60, where it had named 49.
Headings from east, in radians or 20 degrees out were named as before.

**Control.** With sound headings, neither program names anyone.

**Cause.** From reading: `HeadingCheck::verdict` in src/tools/diagnosis/headings.cpp now counts every heading within 24 degrees as right. A vehicle that mostly sees traffic going north or south, where the mirror agrees,
then reaches four fifths of the best fit, though all its crossing traffic is 180 degrees out.

**To repeat.** Simulate the town with 60 connected vehicles and seed 1 for 15 s, negate the objects' headings of every third vehicle, and run `diagnose`.

**Open.** No fix was tried. A narrower tolerance risks KT3's false faults, and a new rule would have to be measured on many sound fleets.
`test_diagnose_names_mirrored_headings_of_objects` in tests/live/test_open_tools.py is expected to fail. It asks for the 14 of 20 that were named before KT3's fix, and 10 are.
