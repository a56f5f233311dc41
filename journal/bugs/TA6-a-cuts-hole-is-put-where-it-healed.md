# TA6: a cut's hole is put at the time when it healed

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** A leader that was cut off answered a bus for 0.6 s. The archive lacked those reports, and had its hole 9 s later.

**Cause.** A loss was dated from the last survey in which some node served each region.

**Fix.** A change of leader is a hole from the old leader's last count until its lease must have ended. It is withdrawn only when that node shows that nothing is missing. The hole now concerns only that region.

**Test.** `Holes.WhatACutOffLeaderTookIsOfTheTimeOfTheCut` in `tests/console/hole_finder_test.cpp`.
