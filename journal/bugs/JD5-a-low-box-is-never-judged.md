# JD5: lies about a low or narrow box of a vehicle's size go free

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for FA8.

**Promise.** A liar is caught within 3 s (promise 5).

**How it showed,** in `replay` and once on a running node. A liar invents a box of 10 by 2.5 by 1.05 m with no class in the lane, before four witnesses. It is never refuted, and no flag comes in 12 s.
The hider of a standing car goes free too, if the witnesses give it no class and a height or width of about 1 m, though the hider had itself listed it as a car.

**Control.** With a height of 1.5 m, both are caught.

**Cause,** from reading the code. `is_street_furniture` (trust/survey.cpp) needs only one slight side, and takes the liar's own word for it.

**Fix.** Only a box under 0.9 m wide is street furniture. A phantom barrier is thus never judged, since an honest make sends the same.

**Test.** `test_a_low_box_of_a_vehicles_size_is_judged` in tests/live/test_open_verdict_fixes.py.
