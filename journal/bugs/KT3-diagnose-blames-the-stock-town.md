# KT3: `diagnose` names faults in the stock town

Found by a developer, from a tester's lead. It is what was left of [L1](L1-diagnose-names-false-faults.md).

**How it showed.** In 36 recordings of `scenarios/town.toml`, it named one sound vehicle in each of four. With seed 5 for a minute, and seeds 1 and 6 for 10 s, a position was 1.5 to 2.1 m ahead of its centre.
With seed 3 for 10 s, objects' headings were "counter-clockwise from north".

**Causes.** L1 raised the least shift of a vehicle's objects to 3.75 sigmas, and left that of its own body at 3. And due south, a heading and its mirror image nearly agree, so a noisy velocity can favour the mirror.

**Fix.** An error of position that keeps one direction over the ground must be 3.75 sigmas. One that turns with the vehicle is no drift, and needs 3 as before.
Another convention is named only if it fits more headings than are within 24 degrees of right.

**Tried first.** 3.75 sigmas for all. Of 36 vehicles that gave their front bumper, it named 29, where the old rule and the fix both name 32.

**What was left.** A drift of over 3.75 sigmas, which one vehicle in 5,000 has, can't be told from a wrong reference point until the vehicle turns. Seed 6 for 10 s is such a case: the vehicle goes straight, and really is 2.1 m out.
docs/diagnose.md asks for a minute with a few turns. None of 24 such minutes of 120 vehicles has a false fault. In 4 s of `harborline.toml`, 5 of 4,000 vehicles are still named, four for a reference point and one for its clock.

**Second fix.** A higher limit would lose the bumpers, which are 4.5 sigmas out. But a drift passes and a fault stays. So a steady error of under 6 sigmas is a fault only after 20 s of looks, and until then it is named as
a doubt. The same holds for a clock that only sightings blame, and a small error of heading must last 8 s.

In sixteen recordings of 10 s of the town, such false faults went from four to none. The cost is in short recordings: of 40 vehicles that gave a bumper, 15 s name 11 to 13, where they named 30 to 32.
A minute names 36, as before. A bumper also moves a vehicle's objects, and 4 of the 80 sound vehicles beside those 40 are still named for that.

**Tests.** `test_the_stock_town_has_no_fault` in tests/live/test_diagnose.py. `Diagnosis.AnErrorThatTurnsWithTheVehicleIsNoDriftThoughADriftCouldBeAsLarge` guards what the first attempt lost.

**Cost.** Fewer vehicles with mirrored headings of objects are named ([NT4](NT4-diagnose-misses-more-mirrored-headings.md)).
