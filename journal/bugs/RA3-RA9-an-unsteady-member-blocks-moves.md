# RA3 and RA9: one unsteady member blocks every move of a sound one

Found by an independent tester of the record.

**How it showed.** A member stalled for 0.2 s in every 1.7 s, or had round trips of 110 ms. Another member's drain never ended, so `nodes restart` refused (RA3). A zone that had returned got no seats, so
the loss of another zone stopped the region (RA9).

**Cause.** A sound member could leave only once all the others had answered within 100 ms for 2 s. That wait is meant to ride out passing trouble, and had no end.

**Fix.** It ends after 5 s for a member that keeps up, and after 30 s for any other that is not fetching its copy. The roll call still demands a quorum of the next members.

**The same mistake elsewhere.** A drained leader that was itself far from the rest found no steady successor, and so never left. It now settles for one that answers.

**Tests.** `tests/replica/unsteady_member_test.cpp` has each of five members in turn stall, lie far away and keep restarting.
