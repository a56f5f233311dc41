# VW2: a sender that has lost its bearings is flagged for the gap between its sensors

Found by a tester of fixes, after 0.6.0. It is what was left of VJ7. 354ca72d had mended it with VH2, and 769e9cb8 brought it back.

**Promise.** A sender answers for the ground that its sensors' shapes cover and for no other, and honest vehicles are not flagged.

**How it showed.** A CPM sender with a front and a rear sensor gives no heading, and creeps at 1 m/s. It describes its sensors every 2 to 4 s, as it seems to if descriptions are lost. It was flagged for a truck at its side. With a description twice a second, it is not.

**Cause.** A metre past its description, `Vista::forget_bearings` leaves it no ground. `reach_of` then takes all that its sightings span for its field, since `spans` holds for a report with no ground. A build from before 769e9cb8, with VH5's fix, does not flag it.

**Left.** VW4.

**Fix.** 130cba2a holds such a sender to no field.

**Test.** `test_a_creeping_sender_that_seldom_describes_its_sensors_does_not_answer_for_its_side` in tests/live/test_open_ground_edges.py.
