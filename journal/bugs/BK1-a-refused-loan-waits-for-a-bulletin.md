# BK1: a follower that was slow to restart can't answer alone for up to 3 s

Found by a review of the live tests that failed now and then.

**How it showed.** `test_a_leader_that_has_lent_every_block_takes_a_new_epoch_and_lends_again` failed in 2 of 12 runs on a busy machine. Once the follower that was left alone answered nothing. Once the
leader had not used up its epoch in a minute. No answer was wrong.

**Cause.** A follower that falls silent for 250 ms with a block of frame numbers is lent the next only when it has kept up for 2 s. It asked only on its leader's bulletins, which come once a second,
so it waited 2 to 3 s. The test restarts it every 2.3 s. On a quiet machine a restart takes under 250 ms, and the rule is never met.

[BK4](BK4-a-stall-leaves-a-follower-no-loan.md) has since narrowed the rule to a follower that falls silent twice.

**Fix.** The leader keeps a request that it has refused, and answers it at the first commit at which it may. That is the same as a request that was delayed, which the model already allows. The live test is unchanged.

**Test.** `Scripted.AFollowerThatWasSlowToRestartCanStandInOnceItIsSteady` in tests/faults/scripted_test.cpp, which fails without the fix for the phases that miss a bulletin.
