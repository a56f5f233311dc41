# RH2: a boundary gets an honest vehicle flagged under a low sun

Found by an independent tester of the core, who drew a boundary through the live tests' streets. It takes no fault and no liar, and breaks D24 and D25. It is what is left of RF5.

**How it showed.** Four cars face a low sun, and lose a truck and two cars in the glare. In one region nobody is flagged. With a boundary that leaves one of them on its own side, that one gets two flags for hiding. Three real nodes and `replay` agree.
In `replay`, a lidar in haze is also flagged if the three that lower their range are beyond a boundary.

In `test_a_low_sun_excuses_all_that_face_it`, a boundary through the middle got three honest vehicles flagged.

**Cause,** from reading. `Visibility::end_round` counts only voices that are not foreign towards `Weather`, and a voice's `Word` carries no `signs`. So each region needs enough dazzled groups of its own, and the sun does not travel with views.

**Fix.** A voice's word carries its group's say on the sun, in a postscript of about 18 bytes, if it has any for it. Neighbours count that with their own groups' say. A word with no postscript says nothing of the sun.
We did not pass on a region's verdict instead, since three colluders' false sun would then spread over the city in seconds.

**Left.** Three colluders of one make can now fake a sun in the regions that get their views too.

**Tried for the haze.** A byte after the postscript gave a group's reach in haze, and neighbours counted it as they do the sun. That spared the lidar when all three were within 80 m of its region's roads.
The test has one at 100 m, which sends that region no view, so it was not kept. Each batch would have to carry its region's own count.

**Test.** The first of tests/live/test_open_changes_of_leader.py.

**Fix of the haze.** A region in which enough groups are in haze names up to eight of them, with their reaches, in each batch. Its neighbours count those with their own. In clear air a batch is no longer.
Sums would be shorter, but a group with a vehicle on each side would then count twice, and two colluders could fake a haze. Only a region's own groups are named, so no haze spreads further than one boundary.
At first they counted for every vehicle. A bank of fog beyond the boundary then freed the hider of a person in clear air (`hidden_far_from_a_bank_of_fog`), so they count only for a group that sees no more than twice as far as they do. Demanding that it be in haze itself failed, since the lack of a truck is no such sign.
In `fleet/simulator/fog` at seed 7,310,000, that first form changed no catch and no accusation: 75 lies, and 1 of 274 accused.

**Tests.** `test_a_boundary_flags_no_lidar_in_a_haze` and the two after it, in tests/live/test_open_remainders.py.
