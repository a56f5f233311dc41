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

**Two lanes.** That test came near its limit in some seeds: 24 and 27 of 575 scenes were degraded in 2 seeds of 16, all in the first second. Each lane paces itself, so a node with two filled the line before word of a slow commit had crossed it.
A request that is 60 ms slower than the quickest now halves the next and is followed by a rest, with no such word. The worst of 60 seeds then had 23 of 775, and copies took as long.
Growing by one slice after any slow answer gave 21 of 800, and would cost a distant member 30 round trips, so it was dropped.
A request for one slice is now followed by a rest of one and a half times its length, not twice. A refill through short buffers then took 1.8 to 3.2 times what an empty line needs in ten seeds, against 2.1 to 4.0, and the worst of those 60 seeds had 5 of 675.
