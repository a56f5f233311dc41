# A moving object faces its sender's way for one scene

**How it showed.** On a busy machine, a live test read a cyclist that rode south with a heading of east, which was its sender's.

**Cause.** When a witness first lists a track whose axis came from a sender with no weight, the tracker forgets that axis. If the witness gave no heading, it guessed the sender's own, and a scene could be cut before the round's end turned the track along its course.

**Fix.** The guess is the course that the witness gives, if the object moves.

**Test.** `test_a_mover_with_no_heading_faces_its_course_when_its_lister_first_has_weight` failed before. The live test had been eased to allow one wrong scene in three, and again allows none.
