# DS9: a roadside unit's name is looked up only once

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A roadside unit moves to a new address, and gets no more scenes. The gateway shows no trouble. If the name is withdrawn, the whole gateway refuses to start.

**Cause, from reading 0.7.0.** `RoadsideOutlet` looks the name up in its constructor.

**Fix.** It is not fixed.

**Test.** No test yet.
