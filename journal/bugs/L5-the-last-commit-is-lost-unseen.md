# L5: the last commit of a region at rest is lost with no alarm

Left over from [H3](H3-E2-last-copy-erased-unseen.md).

- **How it shows:** four of five members go back to disks that lack only a flag, which was the region's last commit. The fifth returns with it. The flag is not served, and no alarm is raised. With one more commit after the flag, the loss is noticed. It takes several old disks at once, and the promises assume at most one.
- **Cause:** a copy says that a write was committed only from the next write on. The fifth member's flag looks like a proposal that never completed, and those are rightly dropped.
- **Fix:** at the first heartbeat after a commit, each member that has it writes that down, once. Commits of tracks or of custody alone are left out, since tracks are made again and the other region of a handoff would notice. Writing every commit down was tried for H3, and made an idle region write.
- **Second fix:** between a commit and that write, the witness's disk is the same as that of a leader whose proposal never completed, and an alarm for that would follow ordinary power cuts.
  So a flag or a decision is now shown only after a second commit, in which a quorum writes down that the first completed.
- **Tried and dropped:** the same for every change of a dossier. With the town's 120 vehicles on three nodes whose syncs take 30 ms, for 15 s, 1.3% of scenes were marked before, 0.4% with
  the second commit for flags, and 16.7% with it for dossiers too. That would be paid in plain use, for an alarm that takes several bad disks at once.
- **What is open:** a last step of trust can still be lost in that heartbeat with no alarm. So can a flag if the only good disk was outside that quorum, or its leader died between the two commits.
  A commit that took over 40 ms gets no second, since `SlowDisksMarkNoSceneAndOnlyDelayACatch` showed that to mark scenes.
  Short of waiting for every member, some member can always have a write and not know its fate.
- **Cost:** one more small write on each member when a region comes to rest. A flag or a decision takes one more sync and round trip, which a sole member is spared.
- **Tests:** `LosingOnlyTheLastCommitOfARegionAtRestRaisesTheAlarm`, `EachMemberThatCommittedAChangeNoticesItsLoss...` and `EachMemberWritesTheLastCommitDownOnce` in tests/replica/old_copies_test.cpp.
  `AMemberNoticesTheLossOfALastStepOfTrust...` there is expected to fail. It was not shown on real nodes.
- **A second reader** found no way round that. The cross-check of [CR3](CR3-a-lost-home-still-frees-a-confirmed-liar.md) does not help, since the last commit's flag is on record only in the region that lost it.
  Merging a returning member's unfinished write into the dossiers would lose nothing and need no alarm. It was not built: the register would have to hand a state that it has rejected to the region, for one step of trust after four bad disks.
- **Third fix:** a decision now gets its second commit however slow the disks are, unless it shares the first with a change to a flag. `TheLossOfADecisionIsNoticedOnSlowDisksToo` shows it.
- **Tried again and dropped:** the same for every flag. With syncs of 40 to 80 ms, one seed of eight in `SlowDisksMarkNoSceneAndOnlyDelayACatch` had 15 degraded scenes, where 10 are allowed. Those come just as a liar is caught.
  `OpenBugs.TheLossOfAFlagIsNoticedOnSlowDisksToo` is expected to fail.
