# TP5: on probation, makes that detect no people convict one that does

Found by a tester of 0.8.0. It is open.

**Promise.** No fault gets an honest vehicle flagged. A person whom only other makes deny, that are not seen to detect people, costs her lister no flag.

**How it showed.** After a restart by a majority, a lidar and three cameras are on probation at night. Only the lidar lists a real pedestrian, and it is flagged for her after 2.3 s. With no power cut it is not.
Two cameras that lose her at dusk, beside three lidars, were likewise flagged for hiding her.

**Cause, as read.** `court.cpp` sets `Viewer::down_weighted` by a trust under 0.5, which a probation has too. `Horizon::close` then gives the vehicle no voice, so `may_alone_detect` finds no unable denier. Its misses still count.

**Test.** `test_cameras_get_no_lidar_flagged_in_the_night_after_a_power_cut` in `tests/live/test_open_probation.py`. It is expected to fail, and passes with no power cut.
