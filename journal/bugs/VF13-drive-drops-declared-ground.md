# VF13: `drive` flags a converted sender for what lies off its declared ground

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A recording's `partial_sector` keeps sightings from widening what a sender answers for, and honest vehicles are not flagged.

**How it showed.** A recording gives an honest sender a range of 10 m and `partial_sector`, as `convert` does for a blind region. `replay` flags nobody. `drive` flagged it for hiding a truck at 20 m, exited with 0, and gave no warning.

**Cause, from reading.** `drive` plays each vehicle with a key of its own, and `Core::submit` passes `sector_is_partial`, the ground and `is_cut_short` on only under a gateway's. It is what is left of OB10.

**Weighed.** If nodes took a vehicle's own word for its ground, any hider could disown what it hides. Leaving out the objects beyond the sector would lose most of what an ordinary sender with several sensors lists.

**Fix.** `drive` publishes a gateway of its own for such senders, leaves their groups as they are, and revokes it at the end. Its key is in no file. A look ahead through a file finds them all for one publication.
In a pipe, a sender changes keys at its first such line, which `drive` reads a second ahead.

**Cost.** Each such drive leaves a revoked gateway and two acts in the cluster file, and is refused while most nodes are away.

**Test.** `test_a_sender_answers_for_its_declared_ground_alone` in tests/live/test_played_as_recorded.py, which also demands that a carried hider is flagged.
