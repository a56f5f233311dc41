# G19: with exact sensors, many liars in clear view are late

Found by a review of 0.4.0's figures and code.

**How it showed.** 51 of 115 were late or never caught.

**Cause.** Limits never fall below the built-in ones, some of which are over 3 s.

**Fix.** In part: 10 of the 115 are left. A region counts how often a make opens pairs. Where the other groups almost never do, and the vehicle hasn't either, its limits are at most
2.3 s and it answers for any car in plain view. The built-in limits for a hidden rider and a phantom truck are now under 3 s too.

Such a vehicle also answers for a far person or rider that it has just listed, unless they have since gone farther off. A camera that loses people at 30 m is thus not blamed.

What is left is people and riders that were never listed. Those liars list no person at all, so a radar that lists none sends the very same reports. We did not try to blame it.

**Test.** `IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip` and `BlamesAFlawlessSensorForAFarPersonOnlyAtADistanceAtWhichItSawThem` in `tests/trust/judge_test.cpp`. In
`tests/live/test_clear_views.py`, `test_a_rider_that_is_hidden_in_clear_view` and `test_a_far_pedestrian_that_is_hidden_in_clear_view` pass, and `test_a_pedestrian_that_is_never_listed` is expected to fail.
