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

## Salvage

No alarm can mend this, since the witness's disk is the same as after an ordinary power cut. But the write need not be committed to be true: it is a leader's judgement of real reports, as a draft is. So it is taken in, in both cases.

A member whose last write a takeover of disks in doubt has passed over keeps that write's *salvage* in its header: each dossier's trust and flags, and the records of flags just raised. It catches up as before, and offers the salvage to the leader each second
until every dossier's holder has stored its part. It does so after it has lost its seat too. A holder adds the flags that it has never known, as held. It lowers the trust to what it could have risen to since, unless an operator has decided meanwhile.
Taking the same part twice changes nothing.

| option | verdict |
| --- | --- |
| the alarm, for any such write with a flag | Not built. An ordinary power cut would need an operator, and a step of trust would still be lost |
| the member withholds its vote until the leader has the write | Not built. The leader may need that vote to commit, and 0.6.0 would never answer |
| the lower trust, if the dossier's version has not moved on | Not built. One honest report would hide the step. The bound on the rise needs no version |
| **salvage in the header** | Chosen. 0.6.0 ignores it, and the member goes on offering it |

**Cost.** After a power cut in the few milliseconds of a flag's commit, a liar that is caught again before that member returns has two flags for one lie.

**Left.** A write that no returning disk has is [Z7](Z7-status-calls-a-silent-region-served.md). A decision is not salvaged: it has its second commit, and its operator's receipt.

**Tests.** The two expected failures asked for an alarm, which would be false after a power cut. `AFlagOrAStepOfTrustThatNoDiskKnowsToBeCommittedComesBackWithItsMember` stages the same losses, and demands the write itself.
`tests/region/salvage_test.cpp` has the holder's part, and `tests/faults/last_write_test.cpp` whole nodes.
