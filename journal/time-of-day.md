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
