# A takeover that loses its quorum hides that its region has stopped

A phantom's inventor stayed `in_doubt`, with no weight and no flag, beside a region that had lost three of its five members.

**Cause.** If the members die a few milliseconds apart, a survivor stands, or is even elected, and can never commit. The other survivor follows it.
Neither told neighbours that the region had stopped, so those waited for witnesses who might be served beyond a cut.

- The candidate's answers and polls counted as word from a leader. Now only one that has committed counts, and one that can't commit is stranded itself.
- A member that corrected a neighbour's route left out that it was stranded, which reads as "it has a leader".

The first fix alone changed nothing on real nodes: 14 of 24 runs with kills 3 to 20 ms apart still failed. With both, none did. The second was not tried alone.

**Tests.** `Takeover.ACandidateThatLostItsQuorumLeavesItsFollowerStranded` has the first. The second has only tests/live/test_stopped_region.py, which meets it by chance.
