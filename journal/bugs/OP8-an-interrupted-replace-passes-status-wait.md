# OP8: `status --wait` passes after an interrupted `nodes replace`

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** On three nodes, Ctrl-C ends `nodes replace` after its drain. `status --wait` exits with 0, though its text warns of two nodes. Stopping one more node then stops every region.

**Cause, from reading 0.7.0.** `Survey::is_settled` does not ask whether each region can spare a member.

**Fix.** It is not fixed.

**Test.** No test yet.
