# TA7: `archive show` ignores a new map

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** After a road was renamed, `show --at` gave nothing and exited with 0.

**Cause.** It looked the place up only in the first map.

**Fix.** A log has one map, so `show` refuses such a span and says where to split it.

**Test.** `test_a_road_that_was_renamed_within_the_time_asked_for_is_not_shown_as_empty` in `tests/live/test_archive.py`.
