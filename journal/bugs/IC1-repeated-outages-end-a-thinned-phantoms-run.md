# IC1: repeated outages raise a thinned liar's trust, and can free it

Found by the independent check of 0.6.0. It is open.

**The promise.** No failure raises trust, and an outage adds at most half a second to a catch.

**How it showed.** Vehicles sent thinned CPMs through two gateways, and both were killed about once a second. Four inventors of a car had weight for 5.5 to 5.8 s of a 6 s lie, and were never flagged.
All four sent whole lists, and had thinned witnesses that used the gateways. Under mixed faults of nodes and gateways, four more liars went free.

The engine alone shows the case of a thinned liar, which lists a phantom car once a second. Each outage lasts 300 ms. The first comes 1.8 s into the lie, and the second 200 ms after the first has ended.

| outages | its trust after 1.8 s | time to the catch, with weight |
| --- | --- | --- |
| none | 0.5, 0.2 | 2.6 s |
| one | 0.5, 0.2 | 3.3 s |
| two pauses, and then one every 2 s | 0.5, **0.6**, 0.5, 0.2 | 4.7 s |
| two takeovers, and then one every 2 s | 0.5, **0.6**, 0.5, 0.2 | 5.7 s |
| two takeovers, and then one every second | 0.5, **0.6, 0.7** | not in 9 s |

The rise came at two phases of four. Liars with whole lists were caught within 3 s and thinned hiders within 4 s, with no rise. So the engine alone does not repeat the live cases of whole lists.

**Cause.** Not traced. The second outage swallows a listing, and the run seems to end as if the liar had paused. [AC3](AC3-an-outage-ends-a-thinned-phantoms-run.md) mended that for one outage, and
[CJ2](CJ2-an-outage-joins-two-ghosts.md) narrowed the mend to spare honest vehicles.

**Tests.** `RepeatedOutages` in tests/fusion/outage_test.cpp.
