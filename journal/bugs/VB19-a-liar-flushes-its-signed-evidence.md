# VB19: a liar chooses the signed messages that its flag keeps

Found by a tester of the clients, in 0.6.0.

**Promise.** A flag keeps what its vehicle signed, as evidence for reviewers.

**How it showed.** A hider follows each signed CPM with 15 signed first segments, of about 5 KB each, of a list that it never completes. They list the truck that it hides.
It was flagged, but none of the flag's 33 signed messages was one that had been judged, in 3 runs of 3. So the evidence seems to clear it. Without the segments, all 28 are judged ones.

**Cause, from reading.** `Shard::translate` adds a message to the `Trail` as soon as its date passes, whether or not it ever becomes a report. The trail keeps the newest 64 KiB.

**Fix.** A signed message joins the trail only once its list has been passed on.

**Test.** `Trail.LosesNothingToListsThatAreNeverCompleted`.
