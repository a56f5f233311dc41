# OP4: the archive lacks scenes, and calls the time whole

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** The keeper's line to one node is out for 9 s, while only cars of the next region list a person on that node's road. About 60 scenes are missing, and `archive holes` lists nothing.

**Cause, from reading 0.7.0.** That of QR4: the hole is withdrawn because the count of reports is unchanged. Nothing checks the serial of a segment's first scene, or counts its last.

**Fix.** It is not fixed.

**Test.** No test yet.
