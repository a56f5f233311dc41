# SL1: a test read a scene from before its cut

**How it showed.** `test_a_member_that_wakes_alone_answers_nothing_that_whole_scenes_lack` failed once, on its last line. A cut-off leader seemed to answer after the other side's scenes were whole, which would break promise 3.

**A wrong guess** was that a sleeping leader's longer lease let it answer. But the lease of 600 ms is checked as each answer leaves, and the heir marks its scenes for 870 ms.

**Cause.** The test waits 50 ms for each scene. After one slower answer it reads each scene a turn late, and the last stays unread while both vehicles park. The test then took that scene, 14 s old, for the heir's first whole one,
while the old leader's lease rightly ran. The library had marked it stale.

**Evidence.** With one answer left unread on purpose, the test fails on the same line, at its first turn, with a scene of 14.7 s. Unchanged, it passed 32 runs of 32. The failed run's logs were lost, so the cause is inferred from this.

**Fix.** The test empties both clients before the cut. Its limits, timing and assertions are the same.
