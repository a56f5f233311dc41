# BR3: a large replica never catches up over a narrow link

Suspected from reading the code, and shown on the register's test rig.

**How it showed.** A member returns, or is added, behind a link on which a whole copy takes 10 s. It is sent one whole copy after another, and never becomes fit to lead. With 2 s it catches up.

**Cause.** The leader's trail of changed keys lasts 64 commits, or 6.4 s, so it no longer led back to the copy when that arrived. A member whose copy took over 30 s was also dropped as absent, and then invited again.

**Fix.** The trail keeps a way back to the last version that each member was sent, by joining the steps after it. A member is not dropped while its link holds and its request could still be on its way at 100 kbit/s.

**Cost.** A member that hangs, with a large copy on its way and its link unbroken, is replaced later than 30 s.

**Limit.** A change of leader during the transfer starts it again.

**Tests.** tests/replica/narrow_link_test.cpp, with copies of 2, 10 and 45 s.
