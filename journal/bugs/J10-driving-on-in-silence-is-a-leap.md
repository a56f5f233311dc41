# A car that drives on through gaps in coverage is down-weighted

Found by a tester of 0.4.0.

**How it showed.** A car drives alone at 50 km/h, and is heard for 10 s and silent for 40 s by turns. Its trust is 0.4 after the seventh gap.

**Cause.** Every absence was cut to 5 s, so any 390 m driven in silence counted as a leap, and as 3 s of lost position.

**Fix.** The same as for [a lie that moves through a long outage](TC3-a-long-outage-loses-a-moving-lie.md): a vehicle travels for all of its absence.

**Test.** `Silence.DrivingOnThroughOneIsNoLeap` in tests/fusion/absence_test.cpp.
