# TO8: the audit lacks a confirmed flag, and exits with 0

Found by a tester of 0.4.0.

**Promise.** `audit` exports every flag and every operator's act. If a region stays silent, the export says so and the exit status is 1.

**How it showed.** One of three nodes is cut off from its peers, but not from the operator. The others take over its region and flag two liars,
and one flag is confirmed. During an `audit`, the operator's link misses the third node for 2 s, and from 1 s on it misses the region's new leader.
The export lacks the confirmation, has no `incomplete` row, and the status is 0, in 3 runs of 3.

**Control.** If the new leader stays in reach, the export has it.

**Cause.** `Desk::ledger` (src/tools/console/desk.cpp) asks in rounds until each region has answered once without doubt. A later round's answers
replace an earlier round's, even if the only later one is a deposed leader's and `in_doubt`. The region stays off the list of silent ones.
`flags list`, the console and a clear by filters read the same ledger, so such a clear could miss a confirmation.

**Fix.** A doubtful answer replaces only another doubtful one. Clears no longer rest on the ledger alone: see [W20](w20-decisions-at-the-holder.md).

**Test.** `tests/live/test_deposed_leader.py`.
