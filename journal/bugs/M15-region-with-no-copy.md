# M15: a region that has lost every copy can never be restarted

Found by a tester of 0.4.0.

**How it showed.** With every `data` folder gone, `vouch` asked for a backup that the documents never ask anyone to make.

**Cause.** Only the first start founded a region.

**Fix.** A vouch founds the region again once every one of its nodes has said that it has no copy. It begins under the alarm for lost commits, so nobody has
weight until the operator has accepted the loss with a second vouch.

**Tests.** `AVouchFoundsARegionAgain...` in `tests/replica/old_copies_test.cpp`, and `tests/live/test_vouching.py`. `BlankDisksAloneNeverStartARegion` had also asserted this refusal.
