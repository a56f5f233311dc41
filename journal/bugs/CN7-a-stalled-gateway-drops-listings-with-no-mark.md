# CN7: a stalled gateway drops listings, and marks nothing

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** After each stall of a gateway for 0.7 s, about six scenes have neither the cars that were listed nor a mark. A full buffer that loses one of a list's two parts does the same.

**Cause, from reading 0.7.0.** What is dropped in a stall never reaches `note_drop`, and the other way to a mark needs 150 ms of silence.

**Fix.** It is not fixed.

**Test.** No test yet.
