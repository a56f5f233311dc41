# TA1: a make passes on hours spent parked or off the map, and with a fifth of its liars late

Found by a tester of the operator's tools.

**How it showed.** Two hours in town gave 8.0% accused, and a failure. The same recording, continued 30 km beyond the map, gave 0.3% in 51.5 hours, and `admit` took it. `prove` admitted a make after two minutes, once 1,000 more of its vehicles stood in a depot with a range of 0.

**Causes.**

- `count_accusations` and `Sample::add` counted every interval between two reports as driving.
- A make passed with 80% of each lie caught in time, where `check` demands 99%.
- From the code: a planted lie was scored at its sender's first report after the deadline, which gave a slow sender up to 1.5 s more.
- From the code: up to 3% of the vehicles were set aside as real liars, though the promise allows under 2% accused.

**Fix.** Time counts only while the vehicle has a trust in a scene, and a verified object in its sector. `DrivingTime` credits it once the vehicle has moved 10 m on within two minutes, so neither a depot of vehicles that see each other nor one with its sensors off counts.
Both tools take their limits from `model/promise.h`, as `check` does. A catch is timed by its scene. Vehicles that were set aside can't fail a make, but it doesn't pass if it would reach 2% with them.

**Cost.** A stop at the end of a recording doesn't count, so a short one overstates the rate of accusations: of 20 s in town, half counts. A make that catches under 99% of hidden trucks in time needs `admit --force`. A model that an earlier release marked as passed keeps its mark.

**Tests.** In `tests/calibrate/self_check_test.cpp`: `CountNoTimeParkedUnseeingAloneOrOffTheMap`, `CountsAWaitAtALightAndNoParking`, `HoldOnlyIfAsManyLiarsAreCaughtInTimeAsCheckDemands` and `DoNotHoldOnlyBecauseTheAccusedWereTakenForLiars`. The slow sender's deadline has no test of its own.
