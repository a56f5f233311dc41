# G19: with exact sensors, many liars in clear view are late

Found by a review of 0.4.0's figures and code.

**How it showed.** 51 of 115 were late or never caught.

**Cause.** Limits never fall below the built-in ones, some of which are over 3 s.

**Fix.** In part: 15 of the 115 are left. A region counts how often a make opens pairs. Where the other groups almost never do, and the vehicle hasn't either, its limits are at most
2.3 s and it answers for any car in plain view. The built-in limits for a hidden rider and a phantom truck are now under 3 s too.

What is left is people and riders that are 28 m or more away, or were never listed. Nothing in that traffic shows that such a sensor sees them. A radar that lists no people, or a
camera that loses them at 30 m, sends nearly the same reports, so we did not try to blame it.

**Test.** `IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip` in `tests/trust/judge_test.cpp`, and `test_a_rider_that_is_hidden_in_clear_view` in `tests/live/test_clear_views.py`.
`test_a_far_pedestrian_that_is_hidden_in_clear_view` is expected to fail.
