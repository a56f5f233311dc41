# G12: a catch has no slack for a fault

Found by a review of 0.4.0's figures and code.

**How it showed.** A phantom car took 3.3 s behind a delay of 400 ms.

**Cause.** The limits use nearly all of the 3 s.

**Fix.** In part. A flawless vehicle's limits are at most 2.3 s (G19). That takes five other groups, and the case that showed it has three. So a vehicle whose own record is clean, of a make that is not
seen to slip, has limits of at most 2.4 s for phantoms and misses. No other group's word shortens them. Its count of slips is stored exactly, so that a takeover doesn't change the limit.

At 2.3 s, a flashing phantom was caught so much sooner in calm that `Pause.InAFlashingPhantomStartsAfreshAfterAnOutage` failed. At 2.4 s, the test of takeovers showed that a pair's piece was rounded
only when stored, which could convict one report early. It is now rounded as it is made.

Makes that slip have no more slack, since shorter limits would spend the rest of the 2%.
Behind a delay of 400 ms and among two or three witnesses, a hidden car or person now takes 2.7 s.

`IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip` took a clean vehicle of an unknown make for its cautious case. It now takes one that slips, of a make that slips, and checks the unknown make apart.

**Test.** `test_a_hider_behind_a_slow_uplink_among_few`, `test_a_phantom_car_behind_a_slow_uplink` and `test_a_phantom_car_behind_a_slow_uplink_among_few` in `tests/live/test_clear_views.py`, and
`LeavesSlackForAFaultInCatchingAPhantomUntilTheMakeOrTheVehicleSlips` in `tests/trust/judge_test.cpp`.
