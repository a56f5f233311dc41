# AC3: an outage of a second raises the trust of a thinned liar that goes on lying

Found by a tester of the core.

**The promise.** No failure raises trust. A liar's trust is never higher than it would be with no fault, and an outage in the middle of a lie adds at most half a second to its catch.

**How it showed.** A liar is enrolled as `thinned`, and lists a phantom pedestrian every 0.5 s, as ETSI's rules demand. Four exact witnesses stand round it. When its trust is 0.7, all three nodes are killed,
and started 1 or 3 s later. Its trust then goes 0.7, **0.8, 0.9**, 0.7, 0.6, 0.5, while it never stops lying. The catch takes 5.6 s with weight. If the witnesses send full lists, the trust rises to 0.8 and the catch takes 4.6 to 5.2 s.
It showed in 6 runs of 6, for the one phase in five at which the crash comes just before the phantom is next due.

With thinned witnesses, killing only the leader adds 0.8 to 1 s at three phases of five, with no rise. Where the cars have no size or heading, a thinned liar that moves a car also rose, from 0.5 to 0.6 after 1 to 6 s
and to 0.9 after 12 s, and took 5.6 to 8.7 s. Neither was traced.

**Control.** With no fault the trust only falls, and the catch takes 3.2 s.

**Cause,** from reading the code. The first report after the outage stands for `kThinnedStepS`, a whole second. It need not list the phantom, so `Update::follow` in trust/pairs.cpp adds that second to `quiet_s`. With the 0.4 s
from before the crash that is over `kLongestPauseS`, and the run ends. So the outage itself counts as a pause in the lie. Any spell of `null` trust, or of lost reports, should do the same.

**To repeat it.** A `Sketch` of `ring(5, radius=18)` with `fields={"thinned": True}`, which list a standing car in every tenth report and a person in every fifth. The liar lists the phantom at 6.3 s, 6.8 s, 7.3 s and so on.
Kill every node at 7.8 s, run `up` at 8.8 s, and read `log.trusts("liar")`.

**Fix.** The engine works out how much of the time since a vehicle's last judged report is beyond its usual gap (`Examination::unheard_s`). That time may still lengthen a run, but counts for nothing in the vehicle's favour (`Scales::heard_s`):
not as a pause, as agreement on a pair, in the slow sum's drain, the broad score, the rise of trust, the working off of a flag or the recovery from a lost position. A pause that an outage cuts starts afresh, since the listing that was due
may have been lost, and the part before it counts once the phantom is back. A run now also waits for slow witnesses after a pause of the same leader, where it did so only after a takeover.

Not counting the outage is not enough by itself: a phantom car is listed once a second, so the pauses on its two sides add up to 1.8 s.

[CJ2](CJ2-an-outage-joins-two-ghosts.md) narrowed the pauses that start afresh.

**Elsewhere.** A matrix of 9 lies, 3 kinds of sender for the liar and 3 for the witnesses, 10 phases, and takeovers, pauses and unjudged spells of 0.3 to 3.3 s had trust rise in 64 of its 729 cells, and catches up to 4.6 s late. Now it rises in none.
It also showed [BO1](BO1-a-thinned-list-gets-away-with-a-false-size.md).

**Left.** A lie that is told only once or twice a second is told again only a period after the fault, and thinned or slow witnesses take as long to come back. So those catches are still up to 1 s later than with no fault, or 1.7 s where both hold.

**Tests.** tests/fusion/outage_test.cpp. On the source from before dd5bb73, its cases of phantoms fail, and those of hidden and moved objects pass.

`OneOutage.AddsHalfASecondAtMostAmongThinnedSenders` shows the delay that is left, and is expected to fail.
