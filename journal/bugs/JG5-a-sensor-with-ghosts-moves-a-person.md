# JG5: a sensor with ghosts may move a person for 8 s

Found by a tester of the round's fixes, with `replay`. It breaks promise 5. It is a regression of the time that sensors which slip were given.

**How it showed.** A sensor with 0.3 m of noise and brief ghosts steadily lists a person, 28 m off, 3.5 m to the side of where four witnesses see her. It keeps its weight for 8.6 s, against 2.7 s before.
Such a sensor's phantom that hops every 1.5 or 2 s takes 7.7 to 9.3 s, against about 5.

**Control.** If she is moved by 6 m, it is caught in under 3 s.

**Cause,** from reading. `strayness` weakens the sighting at any bearing within 13% of the range, for any vehicle that `is_apt_to_slip`. Ghosts alone earn that, as in [JG2](JG2-a-sensor-with-ghosts-hides-a-truck-for-longer.md), though the sensor places all else within 0.3 m.

**Fix.** `strayness` is undone. A phantom that hops still takes about half as long again from a sensor that slips.

**Test.** `test_a_person_who_is_moved_by_a_lanes_width` in tests/live/test_open_spared_liars.py.
