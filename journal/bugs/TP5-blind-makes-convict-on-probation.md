# TP5: on probation, makes that detect no people convict one that does

Found by a tester of 0.8.0. It is fixed.

**Promise.** No fault gets an honest vehicle flagged. A person whom only other makes deny, that are not seen to detect people, costs her lister no flag.

**How it showed.** After a restart by a majority, a lidar and three cameras are on probation at night. Only the lidar lists a real pedestrian, and it is flagged for her after 2.3 s. With no power cut it is not.
Two cameras that lose her at dusk, beside three lidars, were likewise flagged for hiding her.

**Cause, as read.** `court.cpp` sets `Viewer::down_weighted` by a trust under 0.5, which a probation has too. `Horizon::close` then gives the vehicle no voice, so `may_alone_detect` finds no unable denier. Its misses still count.

**Fix.** A viewer has no voice only if its stamp has no say, and a neighbour hears that voice by the same rule. The voice is marked as one on trial, so it counts only for those whom its vehicle can accuse.

**Cost.** Liars on probation can excuse each other as liars with weight can. No format changed.

**Test.** `test_cameras_get_no_lidar_flagged_in_the_night_after_a_power_cut` in `tests/live/test_open_probation.py`. `ExcusesTest.CamerasThatSeeNoPeopleAtNightGetNoLidarFlagged` in `tests/region` shows the same. Both failed before the fix.
