# RD8: a node that stalled in mid-answer held up the list of flags

A tester of the fixes suspected it from reading.

**How it showed.** A leader was paused while it sent 3 MB of flags over a slow link. Another node took over, but `audit --timeout 40` waited
all 40 s and exited with 1. The console reads its list in the same way, and would wait a minute.

**Cause.** Since [TO5](TO5-audit-never-ends-on-a-slow-link.md), a node that has given its status has all the remaining time to send its flags.
A paused node's kernel keeps the link up.

**Fix.** The question is given up once not a byte has come from the node for 3 to 6 s, and the next round finds the new leader.

**Test.** `test_a_leader_that_stalls_in_mid_answer_gives_way_to_its_successor` in `tests/live/test_long_audit.py`. Without the fix it failed in
one run of two. It can't fail if the kernel has taken the whole answer before the pause.
