# One queue, one relay, and which dampers stay

## The problem

A report reached its region by three forms of message and waited in up to three places, with two shedders. Each new field of a positional
message had needed a dialect. Around that lay a dozen rules that soften a takeover, each added for one bad run and never measured alone.

Peer messages are now protobuf, and a link's version is all that two nodes agree on (266921e). There is one relayed report, one message of
answers and one queue.

## Measuring the dampers

Real one-core machines differ by two times, so a run can't tell one rule from another. `takeover_bench` runs the real `Host` and client in
simulated time, and charges a node 30 us a packet, 75 a report, 150 a certificate and 600 a handshake, times a slowdown. 300 cars, the leader
silent for a second, eight faults a cell. Each rule was switched off alone, at 83a5623, with three members a region. Cells are the median
longest gap in ms, and the reports missed a fault.

| rule that is off | fronts, 2.0 | no fronts, 2.0 | fronts with 50 ms and 1% loss, 2.0 | fronts, 2.6 | no fronts, 2.6 | |
| --- | --- | --- | --- | --- | --- | --- |
| none | 194, 0 | 235, 113 | 371, 236 | 213, 27 | 338, 2,346 | |
| a turn serves 32 | 201, 0 | 314, 214 | 334, 147 | **3,134, 4,694** | 2,597, 8,498 | kept |
| a front drops copies when the leader is behind | **520, 970** | 235, 113 | 564, 870 | 1,049, 2,355 | 338, 2,346 | kept |
| no more copies once 48 are unanswered | 212, 0 | 247, 262 | 467, 645 | **411, 609** | 483, 3,083 | kept |
| a copy that crossed its answer is skipped | 207, 0 | 257, 187 | 381, 277 | 236, 80 | 469, 2,685 | kept |
| an heir's second frame is a delta (new) | 208, 0 | 235, 113 | 369, 225 | 214, 43 | 338, 2,346 | kept |
| an heir dials no home for 300 ms | 207, 0 | 231, 76 | 370, 269 | 215, 25 | 491, 2,375 | kept: three lines |
| homes are dialled four at a time | 202, 0 | 234, 70 | 355, 250 | 213, 30 | 436, 2,591 | kept, see below |
| followers keep reports until the heir serves | 194, 0 | 235, 113 | 371, 236 | 213, 27 | 378, 2,439 | no code of its own: fronts need that message |
| an original takes its copy's place | 197, 0 | 221, 106 | 383, 286 | 225, 54 | 414, 2,383 | deleted |
| a report gives way to its vehicle's next | 194, 0 | 221, 93 | 382, 250 | 215, 17 | 349, 2,405 | deleted |
| a dropped report's place goes to the next | 194, 0 | 225, 65 | 371, 230 | 211, 34 | 524, 2,617 | deleted |
| copies go first, by deadline | 190, 0 | 330, 162 | **300, 114** | 208, 40 | 441, 2,683 | deleted |
| those four and the 300 ms together, 16 faults | 191, 0 | 332, 210 | 299, 135 | 211, 86 | 601, 2,926 | |

So the queue is a plain deque (d7b4ddf; the ordered one is its parent). **That is a loss without fronts**, on a machine near its limit: 332 ms against
226 in the same 16 faults. Only a cluster of under six one-core machines is like that, and every other case gained or tied.

The limits on dials are for a large network, which this benchmark lacks. Without the one for homes an heir had 38 links in its first 350 ms, against at most 19.
Without the one for searches a node had 58 links after a slow start of 120, against under 55. The two were nearly the same class, and are now one.

## A wrong guess

I first counted only overdue reports towards a turn's 32, so that a busy lane would finish its beat before it cut frames. Simulation liked it. On
real machines an overloaded leader was then deposed as silent every 0.6 s, round all five members. A report that lay in a link carries no sign of that,
so each long turn was followed by hundreds of reports that looked new. Now every report counts, and frames wait up to 5 ms for the rest (fd74f39).

## The 237 reports

One check of 0.3.0 lost 237 reports 13 s after `nodes replace`, with nothing in the logs. Six replacements on 0.3.0, on three to five nodes with 120 and 300
vehicles, at once and after 8 to 10 s, lost none of 278,000. **The cause is not known.** The search found three ways in which a new node or its vehicles were silently hindered.
Steering named revoked nodes, at an address of zeros. A lane that had been idle for 300 ms took its first slow turn for lasting overload. Both are fixed. The third is that
vehicles which still hold the old key for that address fail the new node's checks (25 to 168 times a run), which counts against their own address.
