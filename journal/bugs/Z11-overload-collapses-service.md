# Z11: at four times its capacity a node serves a fifth of its peak

Found by a tester of an early release. It is open. [Earlier tries](../votes-first-in-overload.md) cut costs.

**Cause.** Even turns come over 1.26 s apart, so every vote has lapsed by the next. Nobody is judged, and each report costs more for coming after a break.

**Tried: shifts.** The commit "Serve regions in shifts when even turns let every vote lapse" admits only as many vehicles as the lane can judge. Whole regions rest in turn, since a choice among neighbours could leave colluders a majority.
The room halves when reports expire long after their vehicles' last turns, and then follows that wait. Small regions never rest.

One core had 2,800 vehicles in 13 regions. It gives 6,750 fresh scenes a second to 700. The machine's load was 20 to 85, and over 100 for the last two rows, which ran side by side on three seeds.

| form | fresh a second | longest gap, s | liars caught |
| --- | --- | --- | --- |
| even turns | 1,469 | 3.9 | 1 of 10 |
| each region has its own shift of 5 s, and 3 s more with a suspect | 4,463 | 12.0 | 3 of 10 |
| neighbouring regions change together, every 3, 4 or 5 s | 3,648, 3,867, 4,306 | 6.9, 5.5, 6.1 | 6, 3 and 4 of 10 |
| that with 4 s, begun only at a mean wait of 1.5 s | 1,608 | 4.4 | 2 of 10 |
| begun once a tenth of the waits are over 1.35 s | 3,231, 3,343, 3,355 | 9.4, 5.4, 8.4 | 3 of 29 |
| even turns, with doubt bounded as for RA2 | 856, 1,227, 1,384 | 11.5, 7.4, 5.9 | 4 of 29 |
| the committed form on top of that | 1,041, 2,261, 3,273 | 15.0, 15.9, 7.1 | 12 of 29 |

**Why it was taken out.** It gives about twice the scenes, but the gaps are longer and most liars stay free. It also fails `Overload.AtTenTimesItsCapacityNoVehicleWaitsTwoSeconds`.
That node has no cost for a lapsed vote, and does well with turns 1.2 s apart. A real one has collapsed at the same wait. So the wait can't say when to begin, and no limit on it served both.

**What to try next.** Begin shifts when serving takes under half of the lane's time, which does tell the two apart. Each shift's first second is lost to a cold start. Tell resting vehicles when to send again, since refusing their datagrams takes a seventh of the core.

**A wrong guess.** The first form swung wildly. The cause was not its control of the room: overload ended whenever a long round left the queue empty, and all vehicles came back at once.

**Test.** `Overload.ANodeThatServesNoMoreReportsSavesNoMoreInItsRounds` is expected to fail. It shows one fixed cost, and not the collapse.
