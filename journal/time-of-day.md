# A node follows the fleet's time of day

Reports are dated by their vehicles, and objects are moved forward from that date. A node whose clock is 300 ms behind
would treat every report as measured on arrival, and one that is a second ahead would refuse them all as late. It would
also stay leader, since its commits are healthy. One wrong clock would take out a region until an operator came.

Options:

1. Trust the node's clock, and raise an alarm. Simple, and the outage above.
2. Estimate an offset for each vehicle from its arrivals. It can't tell a wrong clock from a slow link, and it would let a
   liar choose its own time line.
3. Take the median age of reports on arrival, one vote a group, and correct the node only when that is implausible.

The third is in `host/fleet_clock`. With right clocks the correction is exactly zero. Vehicles can move it only by
outnumbering the honest ones on a whole lane, and it only ever affects freshness. Fusion itself runs on monotonic time,
so a jump does not disturb tracks. A lone vehicle and a node that disagree by over 500 ms can't be reconciled, and its
reports are refused as late.

The first version took a report's age from when it was measured, and corrected above 150 ms. A load generator that fell
behind then looked like a wrong clock: scenes' times stepped backwards, and the checker saw frame numbers falling in
time order. The age now runs from when the client sealed the datagram, and the bound is 400 ms.

## A wrong clock on the next leader

On separate machines, a clock set an hour ahead cost 621 reports. The guess was that the leader's jump had got through.
It had not: on one machine, with the clock moved by `bench/small_machine.c`, that costs no report (`bench/failover.py clock`).
What does cost is a node that *takes over* with a wrong clock (`heir-clock`), and the fault came 13 s after a takeover, when
the region was about to be handed back. That run's own logs were not at hand, so this is the likely cause and not a proven one.

A follower sees no vehicles, so it dropped its correction. As leader it refused every report as late. Those came relayed,
which the clock doesn't count, and a refusal carried no steering, so no vehicle ever sent to it directly. The region was out
for as long as the clock was wrong: 3,871 reports in the 1.5 s of the trial.

Now a refusal steers, a leader tells its followers the fleet's time each second, and a single vehicle is enough to keep a
correction. The same trial misses no report in six faults. Counting relayed reports was not built: a congested link would
look like a clock that is ahead.

A client could correct a slow clock from the scenes' times. That was not built either. A node that is 300 ms fast passes for
right, and would drag its vehicles out of step with those across the boundary.

## Proof in place of plausibility

The median age had three faults, all found on 0.3.0. Replayed first datagrams of 48 vehicles set a node back 67 s. A network slower than
400 ms set right clocks back by up to 864 ms. And a node 350 ms fast passed for right. They are one fault: an age can't tell delay from
offset, so any bound on it is wrong on one side.

| option | why not |
| --- | --- |
| count only ticketed datagrams | it stops replays, and does nothing for the other two |
| believe the other nodes' clocks | a cluster of one has none, and they are not the fleet's time line |
| answer a late report with a frame, to get an echo | a vehicle would get a scene for a report that is not in it |
| **bound the offset by an echo** | chosen |

A request names the last frame that its client holds. It was made after that frame was cut and before it arrived, which bounds the offset within
about 100 ms plus the round trip. Delay only widens the bounds. A node so far ahead that it refuses everything cuts no frame, so its `late`
refusals carry a random steering digest, which every released client echoes. No change to the protocol was needed.

Two wrong guesses. Leaving out down-weighted vehicles altogether left a region whose only vehicle was a liar with nothing to attest, and its heir
missed 20 reports. They may now bear out the clock as it is, and can't move it. And bulletins seemed enough for a node with under three vehicles. They echo nothing, so
they can't show that a clock is 350 ms fast. Regions' messages already carry round-trip bounds for leases, and now serve for this too.

Views and strays carry ages, and are placed by those bounds, so two nodes' times of day need not agree.

## A clock in doubt

On separate machines a node that was 0.35 s fast dated fresh scenes by its own clock for 0.3 s after each restart, since a proof takes an echo and a window.
Three scripted tests showed more of the kind. A node 100 ms fast passed for right for ever. A slow network widened the bounds until they allowed the node's
own clock, which it then resumed. And with a node 80 ms fast, a sudden uplink delay put trucks 1.5 to 3.3 m out in unmarked scenes.

| option | verdict |
| --- | --- |
| refuse reports until the clock is proved | Not built. A lone vehicle that disagrees would get nothing, and a slow uplink would lose its first reports |
| degrade the scenes | Not built. Clients would go elsewhere, and a wrong clock is to cost freshness only |
| **mark them stale while nothing has confirmed the clock and requests don't look prompt** | Chosen. A right clock on a quick network marks no answer |
| **have the client say how long it has had the frame that it echoes** | Chosen, in four spare bits. The bounds narrow from about 100 ms to a round trip and 10 ms |
| **while in doubt, age a report by its vehicle's own clock** | Chosen. With marks alone, tracks that began 350 ms ahead were 3.3 m out in the first fresh scenes, in 6 of 32 runs |

The simulator now checks the time and the truck's place in every fresh scene, whatever the nodes' clocks. That found six more faults, each in about one seed of 5,000 to 30,000.

- Requests from before a jump vouched for the clock after it.
- A delayed bulletin confirmed the correction that it had just made.
- Three vehicles, each wrong in its own way, moved a right clock to their median.
- A link that was slow from a takeover on passed for a wrong clock, so its views were taken as 0.8 s younger.
- A straggler that was a restarted node's first request was taken as prompt. The date of the inherited tracks now bounds that.
- Two reordered reports, each aged by itself, turned a truck's velocity round. An overtaken report is now only shown, whatever its age seems.

One case can't be told: a node that is slow by just what the radio delays looks right until a round trip is quick. The rule allows for that in bad weather.

## Tracks outlive the time that they were made by

On separate machines a node that was 0.35 s fast restarted during a 400 ms uplink delay. Its bounds ruled out its own clock, so it moved to the end of them that makes
requests look prompt, 0.38 s slow, and rightly marked its scenes. When the delay ended it was corrected and confirmed within one window. The marks ended, and the
tracks did not: fresh scenes had trucks 3 m behind, and doubled, for 0.6 s. A scripted test failed in 14 of 32 runs, by up to 5.1 m, and showed a second fault.
*During* the delay, neighbours with right clocks fused that node's views at the ages that it gave them, and marked nothing.

| option | verdict |
| --- | --- |
| stay in doubt for a while after any step of the clock | Not built. It misses the neighbours, and marks a node whose reports were aged rightly by their vehicles' clocks |
| shift the tracks by the step | Not built. They mix reports of both times, and the vehicles' alignments have taken up part of the error |
| date a doubtful neighbour's views anew | Not built. Its alignment may have made up for the error already |
| **remember how each report and view was aged, and mark scenes while any of the last 1.4 s is 60 ms off the present time** | Chosen, in `region/time_line.h`. 0 of 32 fail |

Views from a confirmed clock are not counted, since two of those may differ by over 60 ms for good. Tracks saved meanwhile say that their time is unconfirmed.

Of 600 runs with random errors, delays and lengths, 25 still had a truck 1 m out or more in a fresh scene. In 23 the node was slow and the radio
delayed by as much or more, which fits the case above that can't be told. Its error of 1.5 to 3.4 m lasts through the delay, and on until the vote after it, when it reached 5.9 m. Doubting a confirmed clock
at the first early request would end that sooner, and would let one vehicle mark a lane's scenes. In the other two, every node had a wrong clock, the delay was 100 ms, and the error was 1.1 m at most.

## A depot against the nodes

Eight buses on GPS time, 18 s ahead, outvoted two cars on one lane. That node then refused every right vehicle in all its regions, though five other nodes and ten other cars agreed with its own clock. A lane saw only its own vehicles, and only for 150 ms at a time.

| option | verdict |
| --- | --- |
| ask more of one lane's vote | Not built. A depot can be a lane's whole traffic, and a slow sender is absent from most windows |
| never leave a clock that most peers share | Not built. Nodes that share one bad time server would refuse the whole fleet |
| re-date each vehicle by its own proven offset | Not built. It serves the buses too, but lets a liar choose its time line |
| **pool the votes of the lanes whose own clocks agree** | Chosen, in `host/clock_poll` |

Each lane says what its uncorrected clock reads, and how many groups have lately been for and against that. A node counts as four groups, but only once some vehicle sides with it: five wrong nodes and five right vehicles
send the same messages as five right nodes and five buses, and following the vehicles then keeps nobody out. While the poll upholds the node's clock, a request or a leader that is over 120 ms from it has no say.

**Left.** A depot that is wrong by under 120 ms can still move a lane by that much. If every node and one vehicle share a wrong time, up to 12 right vehicles for each node are refused.
