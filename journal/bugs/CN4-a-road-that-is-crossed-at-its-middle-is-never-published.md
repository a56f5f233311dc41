# CN4: a road that is crossed at its middle is never published

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** With no fault, a gateway that calls itself healthy published 8 of a map's 16 roads. It does not mark the other roads for what it drops either, so their scenes can lack a person, unmarked.

**Cause, from reading 0.7.0.** `listening_place` accepts a place that is as near to another road of the same region. Once rounded, it belongs to that road.

**Fix.** It is not fixed.

**Test.** No test yet.
