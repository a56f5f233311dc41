# An honest car with no weight after a rollback

**Seen.** `test_a_member_that_returns_with_later_commits_brings_its_flags_back` failed once in CI: one honest car had no weight for 18 s. It came again once in about 570 runs, with custody's letters printed.

**It took two causes together.**

1. A home that seeks a lost dossier asks every region twice. A region whose leader changed between the two had forgotten the first, and said nothing. The search timed out and began again, so it took 5.6 s in place of 1.5.
   The new leader now says that it has not watched, and the home asks everyone again at once. `ATakeoverInARegionThatIsAskedDelaysASearchOnlyByRounds` fails without that.
2. The test then went on with a second `drive`, 1.1 s after the first and from the same second of the recording. So every object leapt 9 m back. The truck seemed to vanish before the car, whose trust does not rise during such a dispute, for up to a minute.
   No street does that. The test now has one drive of the same 18 s, and always watches the liars for all of it.

**A third fault was the test's own,** and showed in 2 of 48 runs. It chose the one disk to keep before a restart, which can change the leader. If that node became a standby, every copy of the decision was destroyed. It now keeps the disk of the node that led when the decision was made.

**The leap came once more,** in 1 of 48 runs, from two earlier drives of the same test. `catch_liars` ends at 8 s of the convoy's time, and the next drive begins at 10 s. The kept dossier of `w1` had an open pair for a hidden truck, whose place fitted that leap.
A replay of the two drives, with each gap from 0 to 3.6 s in steps of 40 ms, held back the trust of `w1` at 0.68 to 0.76 s, and at no other gap. A busy machine starts the next drive about so late.
The three tests that drive twice in a row, and later need a probation to end, now let the street empty first. That is before their faults, which are as they were. The product is unchanged: an object that vanishes before an honest vehicle can prolong its probation by a minute.

**Wrong guesses.** I first looked for a dossier that was stuck between two histories of a channel, and for a sleeping region that never answered.
