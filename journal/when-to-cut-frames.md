# When to cut frames, and from what

Reports arrive at any phase, and each is answered with the first frame that includes it. How often frames are cut
decides most of the latency, and each frame costs a pass over the tracks and an encoding.

All the options are in commit d94d576, chosen through the environment by `bench/trials`. Each ran the pilot on 8
one-thread node processes for 6 s, three times, on an otherwise idle 32-core AMD EPYC virtual machine. Cells give the
range of the three runs.

| option | city p50, ms | city p99, ms | hot junction p99, ms | CPU a report, µs | a node's writes, MB/s |
| --- | --- | --- | --- | --- | --- |
| **as reports arrive, 10 ms apart** | 5.0-5.3 | 12.6-13.2 | 13.5-15.3 | 123-132 | 23 |
| the same, 16 ms apart | 8.5-8.7 | 18.6-19.0 | 21.2 | 123-128 | 23 |
| 16 ms, with each region's input gathered until its frame | 10.2-10.4 | 18.6-19.0 | 20.3-20.7 | 123-128 | 23 |
| one frame every 100 ms | 44.3 | 92.5-94.5 | 94.5 | 108-113 | 23 |
| vehicles send in step, frame 12 ms later | 107.6 | 130.8 | 125-131 | 110-112 | 22 |
| 16 ms, each frame held until its own round is committed | 40-42 | 71-78 | 87-117 | 192-193 | 80-85 |

## Frames as reports arrive

Ten times as many frames cost only 15% more CPU than one every 100 ms, and cut the p99 by seven. The 16 ms beat saves
about 3%, which is inside the spread, so 10 ms stays.

Sending in step should give the cheap frame and the short wait together, and gave the worst latency of all. Most reports
missed their frame and waited a whole period. A node's 500 reports take about 55 ms of CPU, so they can't be fused in
the 12 ms allowed, and a later frame would only approach the plain 100 ms row. It also needs every vehicle's sensors
to follow the service's clock.

## Commit, then use

Holding a frame for its own commit makes a scene's trust a round newer. It puts a sync and a replica's round trip on
every report's path, and commits must then run back to back: four times the latency, and 3.6 times the writes. Frames
use the last committed round.

## A wrong guess

The profile was flat and looked like cache misses: a lane serves 15 regions, and each gets only three reports a beat.
Gathering a region's reports and views, and fusing them in one pass just before its frame, should have fetched its tracks
once. It changed CPU by nothing measurable and added 2 ms at the median, so it was removed.
