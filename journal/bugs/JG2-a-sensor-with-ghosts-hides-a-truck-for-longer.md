# JG2: a sensor with ghosts may hide a truck for 7 s

Found by a tester of the round's fixes, with `replay`. It breaks promise 5. It is a regression of the time that sensors which slip were given, and 0.6.0 passes.

**How it showed.** A sensor with 0.3 m of noise and brief ghosts steadily hides a truck that it had listed, 20 m off, before four witnesses. A car stands half way there, 3.5 m to the side, as in a left-turn lane. The hider keeps its weight for 7.0 s, against 2.2 s before.
So it does with nothing in the way, at 48 m. With the truck at 30 m and the car 2.5 m aside, it is not caught in 12 s, against 7.8 s.

**Control.** With the car 7 m aside, or with none and the truck at 38 m, it is caught in under 3 s.

**Cause,** from reading. `doubt_of_a_truck` lets the trees slow the run threefold for any vehicle that `is_apt_to_slip`. Ghosts alone earn that, though the sensor has never lost anything, and a liar can list them at will.

**Fix.** That allowance is undone. It spared about 8 honest vehicles in 9,600, and made 13 of 398 hiders late.

**Tests.** The second and third of tests/live/test_open_spared_liars.py.
