# RB4: a stopped region frees liars anywhere in the city

Found by a tester of the core.

**Promise.** A liar is caught within 3 s while it and two independent honest witnesses have weight (docs/promises.md).

**How it showed.** Three of ten nodes are killed, which stops an empty region 3 km away. Two honest cars whose home it is then set out beside a liar and its three witnesses. The liar invents a person, whom none of the five lists.
It has no flag 15 s later. 3 runs of 3.

**Control.** If the two cars set out before the kill, the liar is flagged. So it was in one run in which only one of them had that home.

**Cause,** from reading the code. A vehicle whose dossier can't be reached is `lacks_dossier`, and `Coverage::is_missing` (fusion/coverage.cpp) counts it for as long as it reports. `Update::must_wait` (trust/pairs.cpp) takes it for one that could side with the liar,
though its reports are at hand and don't.

**Fix.** Such a report is kept as a last word, for each track that it lists and against each other one in its range. The vehicle counts as missing only where no current report of its own is at hand.

**Tests.** `test_a_stopped_region_far_away_frees_no_liar` in tests/live/test_open_flags_and_fleets.py, and `StrangersTest` in tests/region/doubt_test.cpp.
