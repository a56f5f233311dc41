# L5: the last commit of a region at rest is lost with no alarm

Left over from [H3](bug-H3-E2-last-copy-erased-unseen.md). **Open.**

- **How it shows:** four of five members go back to disks that lack only a flag, which was the region's last commit. The fifth returns with it. The flag is not served, and no alarm is raised. With one more commit after the flag, the loss is noticed. It takes several old disks at once, and the promises assume at most one.
- **Cause:** a copy says that a write was committed only from the next write on. The fifth member's flag looks like a proposal that never completed, and those are rightly dropped.
- **Fix:** none. Writing the commit down at once was tried for H3, and broke the rule that a region at rest writes nothing.
- **Test:** `LosingOnlyTheLastCommitOfARegionAtRestRaisesTheAlarm` in tests/replica/open_bugs_test.cpp, expected to fail. It was not shown on real nodes.
