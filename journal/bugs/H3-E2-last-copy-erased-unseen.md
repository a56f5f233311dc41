# H3, E2: the only copy that knows of lost commits is erased with no alarm

Found by two testers of 0.4.0.

**How it showed.** Four of five nodes came back from backups. The fifth had the flag, and returned after it had been dropped. It erased its copy, and the liar had its trust back.

**Cause.** A replica erased its copy on hearing of a roster without it. Only an Append compared lineages, and a dropped member gets none.

**Fix.** There is one way to give up a copy, in `replica/leaving.cpp`. A replica that has left keeps its copy, through restarts, and tells the new roster what it
knows. The leader compares that with its lineage, commits the alarm if it lacks something, and only then releases it. A copy that had more goes to a
`superseded-TIME` folder, whether it is released, overwritten by an Append, or outbid in an election.

Three more ways to miss a loss are closed.

- A lineage kept 8 takeovers. Those that can lose a commit are now marked, and 24 of them are kept apart from the rest.
- A vouch cleared the lineage. It now adds to it, so a newer copy that it passed over raises the alarm when it returns. The operator then vouches a second time.
- Old disks can give one generation two rosters, and neither side then heard the other. A leader that sees this raises its generation.

**What failed.** A header says that a commit was made only from the next write on. Writing that at once broke the rule that a region at rest writes nothing. So if
several old disks lack exactly the last commit of such a region, no node knows that it was one.

**Test.** `tests/replica/old_copies_test.cpp`.
