# KC1: after one takeover, a minority's phantom is verified among thinned witnesses

Found by a tester of the core, on 80c963b.

**The promise.** A crash never makes an answer wrong. Colluders deceive only where they outnumber the honest witnesses. Thinned lists are understood.

**How it showed.** Three vehicles with whole lists invent a standing car or person, in clear view of five honest vehicles that are enrolled as `thinned`. All send at 10 Hz, to one region on five nodes.
The leader is killed once and restarted. Scenes then show the phantom as `verified` for about 0.6 s, and again after the leader takes its region back. They are marked truncated, but not degraded.
That was so in most of 20 streets, also where the phantom had been denied for 2 s. The liars are caught after 5 to 8 s.
With SIGTERM to the leader every second, the phantom stays verified for as long as that goes on, and two streets' first liar was never caught.

**Control.** With no fault it is never verified, and the liars are caught in 2.2 to 3.3 s.

**Cause,** from reading the code. For `kThinnedVehicleS` after a thinned sender is first heard, `may_have_listed_anything` (fusion/looks.cpp) excuses all that it omits, so it casts no miss.
But `Hearings` takes its first report as its say, so it is no longer yet to speak either. For 1.15 s the five count for nothing, and three sightings win.
A witness whose omissions are excused could stay yet to speak until they are not. The same excuse follows a dropped report, and a newcomer's arrival.

**To repeat.** Stand the witnesses at (-15, 0), (20, 0), (8, 25), (22, -20) and (-10, 22), and the liars at (0, 0), (-6, -14) and (30, 14). All list each other, the witnesses once a second.
The liars list a car at (4, 11) from 7 s. Kill the leader at 8 s, start it at once, and read the car's status in `drive`'s log.

**Other triggers.** If the radio delays every report by 0.7 s, for 0.7 s, no node fails, and the phantom is verified for 0.6 s in scenes that are **not marked at all**. That was so in 15 of 20 streets, twice, and with a single lying street.
The liars' trust rises, and some are never caught. Pausing every node for 0.6 s verifies it too. With the roles turned, three that hide a real car get it `refuted` for up to 0.3 s after an outage of 3 s, in two or three streets of 20.
With witnesses that send whole lists, neither the delay nor the outage makes a scene wrong.
A radio that loses everything for 3 s verifies the phantom for a second, unmarked, in 18 of 20 streets. After one kill, three that move a real car by 4 m get it verified in the false place, in 15.

**Fix.** A thinned witness whose omissions are excused has not had its say. It stays yet to speak in `Hearings`, and after a takeover it stays a missing witness, until its omissions count.
On real nodes, wrong streets of 20 fell from 18 to none after a kill, from 16 to none after the delay, and from 17 to none after the loss. None was wrong after a pause, repeated handovers, or with the hidden or moved car.

**Cost.** Among thinned witnesses, real objects too stay unverified for up to 1.15 s longer after a takeover.

That left the case in which the late reports were a neighbour's, since this region does not know that they were refused. KC5's fix mends it: a gap between views that is longer than the sender's habit is a silence.

**Tests.** `ThinnedWitnessesAreAwaitedUntilANewLeaderCanCountTheirOmissions` and `ThinnedWitnessesAreAwaitedAfterTheirReportsCameTooLate` in tests/region/hearing_test.cpp.
