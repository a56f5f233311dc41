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
