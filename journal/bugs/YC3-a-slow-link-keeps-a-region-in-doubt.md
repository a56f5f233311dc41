# YC3: a slow link between two leaders stops the catching of liars for as long as it is slow

Found by an independent tester. It comes from the fix of [TC2](TC2-a-cut-link-convicts-the-honest.md), and [RJ7's](RJ7-doubt-ends-at-90-m.md) widened it to 300 m.

**The promise.** A steady liar is caught within 3 s. The one stated limit is a lie during a cut. No page gives a longest delay for links between nodes.

**How it showed.** Five nodes are up, and no packet is lost. The link between two neighbouring regions' leaders takes 90 to 120 ms each way. A liar invents a pedestrian 100 m from the boundary, among
three or four honest witnesses. It is not caught in a lie of 6 to 9 s, and the phantom is never refuted. That is so even with no vehicle in the next region. It showed in 5 runs of 5.

If every link takes 45 or 60 ms each way, it is the same, in 3 runs of 3. Vehicles' scenes are fresh and not degraded. They are marked truncated, as in 0.4.0.

**Control.** With 60 ms on the one link, or 40 ms on all, the catch takes 2.5 to 2.6 s. **0.4.0** catches the liar in 2.5 to 2.6 s at each of these delays.

**Cause,** from reading the code. A batch gives weight until 295 ms after its region's last commit was sent, reckoned from the earliest that the batch can have left. On a slow link that runs out
before the next commit's batch comes. Each lapse, however short, makes `Neighbours::account_for` start another 140 ms of doubt (`votes_from`), and a round is 100 ms. So the doubt never ends.

It also makes no difference that every batch arrives and shows that the neighbour has no vehicle near the place.

**Fix.** A neighbour whose batches have come in step for 2.2 s, within 300 ms of their lease, has shown all its witnesses. Their votes really have no weight, so ending the doubt would bring TC2 back. It is narrowed
instead to what each of them says. A late witness may second an object that it lists, and may deny one within 56 m that it does not list. They are counted, as absentees are.

Their misses were not used, since a miss of a new phantom comes a round trip after it. A first fix excused only a neighbour that sent no votes at all.

On a moved or altered object, a late witness at first counted for the liar if it listed the object at all, so that lie was never caught. It now counts only if its own account is nearer
to the vehicle's than to the reference. Such a run also ends as it would with no late witness, or brief honest errors would join into one. [CC3](CC3-a-run-outlasts-late-witnesses.md) mends another part, and with only two witnesses it took [BR5's fix](BR5-a-car-moved-before-two-witnesses.md) too.

**Limit.** Late votes still convict nobody, so a lie that is too weak for the witnesses with weight goes free. A hidden object still waits if enough late witnesses are near and can't see it. Nobody near a late witness earns trust.

**Tests.** tests/live/test_slow_link.py, and `SlowLink` in tests/region/doubt_test.cpp.

`LateCatches.ANeighboursWitnessesConvictOverASlowLink` shows the limit, and is expected to fail.
