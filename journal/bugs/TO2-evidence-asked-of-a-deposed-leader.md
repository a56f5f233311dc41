# TO2: a flag's evidence can't be read while the region's old leader is cut off

Found by a tester of 0.4.0.

**Promise.** `flags show` and the console give a flag's evidence, and three nodes serve on with one cut off.

**How it showed.** The last of three nodes leads a region, and is cut off from its peers but not from the operator. The others take over
and flag a liar. `flags list` has the flag and exits with 0. `flags show` exits with 2 and "region r5, which keeps the evidence, did not
answer", in 2 runs of 2.

**Control.** It is shown with no cut. It is also shown if the first node is the one cut off.

**Cause.** `Desk::ask_for_flags` (src/tools/console/desk.cpp) notes as a region's leader whichever node comes last among those that answer
for it, even if that answer is `in_doubt`. A deposed leader answers for as long as it is cut off, and `Desk::evidence` asks only that node.
The console uses the same code.

From reading alone, `Desk::ledger` has a like fault. A later round's doubtful answer replaces an earlier round's sure one, while the
region stays off the list of silent ones, so an export could lack flags and exit with 0.

**Fix.** A doubtful answer names the leader only if no node gave a sure one. The fault in `Desk::ledger` is TO8.

**Test.** `test_a_served_regions_evidence_is_shown_while_its_old_leader_is_cut_off` in `tests/live/test_deposed_leader.py`.
