# RH2: a boundary gets an honest vehicle flagged under a low sun

Found by an independent tester of the core, who drew a boundary through the live tests' streets. It takes no fault and no liar, and breaks D24 and D25. It is what is left of RF5.

**How it showed.** Four cars face a low sun, and lose a truck and two cars in the glare. In one region nobody is flagged. With a boundary that leaves one of them on its own side, that one gets two flags for hiding. Three real nodes and `replay` agree.
In `replay`, a lidar in haze is also flagged if the three that lower their range are beyond a boundary.

In `test_a_low_sun_excuses_all_that_face_it`, a boundary through the middle got three honest vehicles flagged.

**Cause,** from reading. `Visibility::end_round` counts only voices that are not foreign towards `Weather`, and a voice's `Word` carries no `signs`. So each region needs enough dazzled groups of its own, and the sun does not travel with views.

**Fix.** A voice's word carries its group's say on the sun, in a postscript of about 18 bytes, if it has any for it. Neighbours count that with their own groups' say. A word with no postscript says nothing of the sun.
We did not pass on a region's verdict instead, since three colluders' false sun would then spread over the city in seconds.

**Left.** Haze is still counted among a region's own groups alone. Three colluders of one make can now fake a sun in the regions that get their views too.

**Test.** The first of tests/live/test_open_changes_of_leader.py.

**Test of what is left.** `test_a_boundary_flags_no_lidar_in_a_haze` in tests/live/test_open_remainders.py is expected to fail.
