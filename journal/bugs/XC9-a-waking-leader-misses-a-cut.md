# XC9: a leader that wakes gives unmarked scenes while a cut-off follower answers

Found by an independent tester.

**The promise.** Within 100 ms, an object in an accepted report appears in every other scene that covers it, or that scene is marked truncated.

**How it showed.** A region with no traffic sleeps. A follower is cut off, and a vehicle beside it sets out, sees a pedestrian and is answered by that follower. A quarter of a second later another vehicle sets out at the leader.
Its first three scenes are fresh, unmarked and lack her. It showed in every run. All this must fall between two of the sleeping leader's calls, which are a second apart.

**Control.** With no cut every unmarked scene has her.

**Cause,** from reading the code. `Replica::is_stranded` lets a follower answer alone 400 ms after it last heard the leader, though a sleeping leader is silent for a second. The leader asks only when it wakes, commits with the
other follower, and `is_silent` (host/leadership.cpp) then waits 200 ms more.

**Fix.** A follower whose leader sleeps counts the 400 ms from when the next call was due. The leader has missed it by then, asleep or awake.

Marking every waking leader's first scenes would have marked a quiet street's in calm.

**Cost.** The first vehicle in a sleeping region that has just lost its quorum waits up to a second longer for degraded scenes.

**Test.** `test_a_waking_leader_marks_its_scenes_while_a_follower_answers_alone` in tests/live/test_sleeping_leader.py.
