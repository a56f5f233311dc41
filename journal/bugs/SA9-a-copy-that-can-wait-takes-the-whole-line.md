# SA9: a copy that no commit needs takes the whole of a narrow line

Traced from a lead of the fault simulator, in which a follower was still fetching its copy 5 s after the faults.

**How it showed.** `fault-simulator --evidence 1000 --narrow` failed 16 of 200 seeds so. Most of that is the line: up to 4 MB must cross what has 50 to 70 KB/s to spare. With that limit lifted for an experiment, every seed ended whole.
But vehicles had no fresh, trusted scene for much of the time, for up to 78 s, though every region had a quorum.

**Cause.** A node asked for four times 256 KB at once. That keeps every router's queue full, and each commit waited behind it for longer than a lease of trust.

**Fix.** A leader says whether it commits without the member. Such a copy is asked for in requests that begin at one slice, and grow only while they meet no queue. If one does while any commit is slow, they shrink, and the line is left alone for two thirds of the time.
A copy that a commit or an election needs goes as before.

| design | glances at an unserved vehicle, over those seeds | slowest return to five members |
| --- | --- | --- |
| no pacing | 3,228 | 80 s |
| paced once a leader has committed | 259 | 130 s |
| **paced until a commit has waited for 500 ms** | 177 | 127 s |

The second let each takeover begin with a full request. The third was run on the 17 seeds that had failed with either of the others. Pacing by delay alone was not built: a long link looks like a narrow one to a request for one slice.

**Cost.** On such a line a member takes two to four times as long to return. On a wide one it takes five more round trips, once.

**Left.** Each node paces itself alone, so two that fetch at once can still disturb scenes for seconds. That combination of options still fails its limit of 5 s, which no pace could meet, and the limit was not changed.

**Test.** `tests/faults/catching_up_test.cpp`. Without the fix, under a tenth of its scenes are fresh, and it demands 95%.
