# WK9: a gateway with an old map calls itself healthy

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A new map renames a road. A gateway that still has its old file publishes nothing for that road, and is healthy. Only `publish` warned.

**Cause, from reading 0.7.0.** `Listeners::deliver` drops the scenes of a road that it does not know, and does not count them.

**Fix.** It is not fixed.

**Test.** No test yet.
