# KJ9: a ghost of 1.9 s flags a sender whose radio drops out

Found by a tester of the judge's last fixes. It is new with the fix of GJ3, from reading, and a regression: 0.4.0 flags no such ghost of up to 2.5 s.

**The promise.** A phantom must last 2.3 s or more to convict, and no fault gets an honest vehicle flagged.

**How it showed.** A sender at 10 Hz has had two dropouts of 1 s. It lists a ghost person for 1.9 s, with a third dropout just after the first sighting. It was flagged in two runs on three nodes, and not without the earlier dropouts.

**Cause,** from reading. The gap now counts in full, and `first_span_s` adds half a second for the time before the first sighting, as for a sender that is always slow. This one had reported 0.1 s before, with no ghost.

**To repeat.** Put six witnesses 20 m round (0, 0), and the sender at (-12, -9). Drop its reports for 0.9 s from 4, 6 and 10.1 s. It lists the ghost at (0, 0) from 10 to 11.9 s.

**Fix.** The time before a first sighting is at most the lesser of the sender's last two gaps.

**Test.** `SlowLiarTest.AQuickSendersDropoutsMakeNoGhostOlderThanItIs` in tests/region/slow_liars_test.cpp, which failed without the fix. The tester's script passes.
