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

**Tried again,** in the commit "Try shifts again". Shifts begin only if serving takes under half of the lane's time, which keeps that test passing, and they aim at a wait of 100 ms in place of 250.
Each pair ran side by side, at a load of 40 to 70, on seeds 60221 to 60223 twice.

| form | fresh a second | longest gap, s | liars caught |
| --- | --- | --- | --- |
| even turns | 1,888, 1,566, 2,844, 2,131, 3,334, 1,649 | 1.8 to 5.6 | 36 of 58 |
| shifts | 4,851, 3,744, 3,460, 5,512, 3,077, 3,516 | 8.8 to 14.4, and 2.1 where none began | 28 of 58 |

Alone on the machine's spare cores it gave 5,200 and 6,500, of a peak of 6,900. So shifts do give most of the peak, but they catch fewer liars and leave every vehicle without scenes for three times as long. They were taken out again.
Serving took only a third of the core even in shifts. A resting region still ends rounds, cuts frames and commits, and its silent vehicles are set against each of its neighbours' objects.

**What is left to try** is speed work: do less in each round while vehicles miss turns, and tell clients to send less.

**A wrong guess.** The first form swung wildly. The cause was not its control of the room: overload ended whenever a long round left the queue empty, and all vehicles came back at once.

**Tests.** `OverloadWithUpkeep.AndSoItDoesAtFourTimes` is expected to fail. Its node pays for each vehicle that it serves, as a real one does, which the audit's C1 asked for. `SavedInRounds.IsNoMoreOnANodeThatServesNoMoreReports` shows one such cost.
