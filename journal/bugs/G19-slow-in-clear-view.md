# G19: with exact sensors, many liars in clear view are late

Found by a review of 0.4.0's figures and code.

**How it showed.** 51 of 115 were late or never caught.

**Cause.** Limits never fall below the built-in ones, some of which are over 3 s.

**Fix.** In part: 10 of the 115 are left. A region counts how often a make opens pairs. Where the other groups almost never do, and the vehicle hasn't either, its limits are at most
2.3 s and it answers for any car in plain view. The built-in limits for a hidden rider and a phantom truck are now under 3 s too.

Such a vehicle also answers for a far person or rider that it has just listed, unless they have since gone farther off. A camera that loses people at 30 m is thus not blamed.

Once three of its sampled views have shown it listing people or riders within 25 m, it also answers for one that it never listed, in plain view within that distance. That takes 2.8 s, or 4 s for a rider
who is there from the first report.

What is left is liars that have listed no person at all. A radar that lists none sends the very same reports, and nothing that is enrolled says which classes a sensor lists, so no judge can blame one and not the other.

**Test.** `IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip` and `BlamesAFlawlessSensorForAFarPersonOnlyAtADistanceAtWhichItSawThem` in `tests/trust/judge_test.cpp`. In
`tests/live/test_clear_views.py`, `test_a_rider_that_is_hidden_in_clear_view` and `test_a_far_pedestrian_that_is_hidden_in_clear_view` pass, and `test_a_pedestrian_that_is_never_listed` is expected to fail.
`BlamesAFlawlessSensorForANearPersonItNeverListedOnlyIfItListsOthers` and `test_a_pedestrian_that_is_never_listed_by_a_sensor_that_lists_another` show the rule for people who were never listed.

**With few witnesses.** A tester found that the hider of a standing person whom it had listed can go free too. A make is known to be flawless only from five other groups. With two to four, `replay` catches the hider in 2.4 s up to 27 m,
3.1 s at 29 m and 4.4 s at 31 m, and never at 35 m. That is now mended by [a sensor's own record](../a-sensors-own-record.md), which lists what is left.
In the layouts that we tried, a hider went free at 29 m only if a witness's car stood in its line of sight.
