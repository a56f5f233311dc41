# FA10: a truck is flagged for altering the truck beside it

Found by a tester of honest streets, on 0.6.0.

**How it showed.** A connected truck with a forward sensor waits beside a longer one, which hides it from three cars. The cars give no headings. It is flagged after 2.7 s.

**Control.** If the cars give headings, nobody is accused.

**Cause.** `Footprint::distance_to` makes a box with no axis a disc. `kinship_of` (trust/findings.cpp) finds that the two trucks touch, and one is judged as the other.

**Fix.** Where witnesses give no heading, the object is taken to lie as the sighting does, since two boxes of one vehicle would. With no heading on either side they are not taken to touch, and the views decide whether they are one object.

**Tests.** `test_a_truck_is_not_flagged_for_the_truck_beside_it` in `tests/live/test_open_harm_to_the_honest.py`.
