# A restore forgets how slow its senders are

Found by [the check after the rows](../the-check-after-the-rows.md#again-after-the-panel).

**How it showed.** For some tenths of a second after a restore, an unmarked scene lacked an object that a thinned or 1 Hz sender had listed.

**Cause.** The guess was that a restored region marks nothing. It did mark, for the 250 ms that senders of 10 Hz need. A new leader waits longer only if the saved round says that somebody was slower.
With no round it assumed the worst only if it held dossiers, and a restore parks them all. A vouch or a restart by a majority had the same fault, since it believed an old round.

**Fix.** Only the latest round is believed. With none, or with one from before a doubt, the region and its neighbours mark for 1.3 s. A region that has never committed is spared, so that a new cluster's first second is not marked.
The wait also lasts for the slowest sender that the new leader has itself heard, which covers a thinned one that came after the last commit.

**Left.** A slow sender that set out in the last half second before a crash is not yet known to be slow. What it alone listed may be missing until its second report.
The successor's state is the same as if it had not come, so only marking 1.3 s after every crash would cover it.

**Tests.** `SlowSender.AfterARestore`, `AfterAVouchForACopyFromBeforeItCame` and `ThinnedSender.IsAwaitedThoughNoCommitHasItsFirstReport`. All failed before.
