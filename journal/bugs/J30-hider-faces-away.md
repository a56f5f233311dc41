# J30: a hider that faces away is never caught

Found by a tester of 0.4.0.

**How it showed.** It claimed 359 degrees of view, and a heading that put the truck in the last one.

**Cause.** Only an object's centre was tested against the field of view, and a vehicle's heading was its own word.

**Fix.** A blind sector hides no object that is wider than it is, and none that has the vehicle's own sightings on both sides of it. A heading gives way to how two
witnesses see the vehicle lie or drive. Its two ends can't be told apart while it stands, since detectors flip boxes.

**Test.** `test_a_hider_that_faces_away` and the two tests of a blind sector in `tests/live/test_sight.py`. `tests/trust/pose_test.cpp` has the headings.
