# L5: the last commit of a region at rest is lost with no alarm

Left over from [H3](bug-H3-E2-last-copy-erased-unseen.md).

- **How it shows:** four of five members go back to disks that lack only a flag, which was the region's last commit. The fifth returns with it. The flag is not served, and no alarm is raised. With one more commit after the flag, the loss is noticed. It takes several old disks at once, and the promises assume at most one.
- **Cause:** a copy says that a write was committed only from the next write on. The fifth member's flag looks like a proposal that never completed, and those are rightly dropped.
- **Fix:** at the first heartbeat after a commit, each member that has it writes that down, once. Commits of tracks or of custody alone are left out, since tracks are made again and the other region of a handoff would notice. Writing every commit down was tried for H3, and made an idle region write.
- **What no design can do:** between a commit and that write, the witness's disk is the same as that of a leader whose proposal never completed. That lasts a heartbeat at an active member, and up to 6 s at a standby. To raise the alarm for it would raise one after ordinary power cuts.
- **Cost:** one more small write on each member when a region comes to rest.
- **Tests:** `LosingOnlyTheLastCommitOfARegionAtRestRaisesTheAlarm` and `EachMemberWritesTheLastCommitDownOnce` in tests/replica/old_copies_test.cpp. It was not shown on real nodes.
