# JD1: an honest camera among radars is flagged for a phantom

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for JA6.

**Promise.** Honest vehicles are seldom flagged (promise 5).

**How it showed,** in `replay` and once on a running node. Four radars list a standing car with no class and a box of 2.5 m. A camera 45 m away lists it 3 m too far, with a sigma of 2 m. It is flagged within 3 s.
So it is for a person or a truck, and at 65 m.

**Control.** With a box of 4.5 m, or none, nobody is accused.

**Cause,** from reading the code. `kinship_of` (trust/findings.cpp) takes any measured box with no family for a bollard, which no misplaced vehicle can be.

**Fix.** Only clutter that is measured as under 1.3 m long is too small to be a vehicle.

**Test.** `test_a_cameras_error_of_range_is_no_phantom_among_radars` in tests/live/test_open_verdict_fixes.py.
