# AU10: a truncated scene reads as a whole CPM

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** Scenes that are marked truncated, and lack people, are published as CPMs in which no standard field says so.

**Cause, from reading 0.7.0.** A CPM's `numberOfPerceivedObjects` is set to the number of objects that it carries.

**Fix.** It is not fixed.

**Test.** No test yet.
