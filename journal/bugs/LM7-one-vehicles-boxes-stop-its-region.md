# LM7: one vehicle's legal reports stop its region

Found by a tester of 0.7.0.

**How it shows.** A vehicle sends 40 reports a second, with 255 huge trucks and 255 narrow ones by turns. Its neighbours lose their fresh scenes, also after it is flagged. In one run of 0.8.0 on a busy machine, 6% were fresh in its street and 94% in other regions, with 63 takeovers.

**Cause, as read.** `match_parts` in fusion/wholes.cpp is cubic in a report's boxes, and took about 0.2 s a report in a profile of 0.7.0. Nothing bounds what one vehicle may cost.

**Not fixed.**

**Test.** No test yet. It takes running nodes and a clock.
