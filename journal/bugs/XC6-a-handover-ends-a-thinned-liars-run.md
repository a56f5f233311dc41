# XC6: a change of leader wipes a thinned liar's run, and gives it trust back

Found by an independent tester.

**The promise.** No failure ever raises a vehicle's trust, and a run is carried on after a takeover. A steady hider is caught within 3 s even if it changes leader every second, and an outage adds at most half a second.

**How it showed.** A vehicle that is enrolled as thinned hides a truck in clear view of four witnesses. 1.8 s into the lie the leader gets SIGTERM and hands over. The liar's trust climbs from 0.5 to 0.7 while it
goes on lying, and it is caught after 5.7 s. If it moves a parked car by 3 m instead, it is not caught in the 10 s that the test lasts. With a handover every second, neither is caught while the handovers last. Killing every node, or pausing
the leader for a second, does as much as one handover. It showed in every run, parked and at 12 m/s, and once by chance in simulated town traffic.

**Control.** With no handover the two are caught in 2.5 and 3.0 s. A liar that sends whole lists is caught in 2.3 s through all of those faults.

**Cause,** from reading the code. A new leader does not know what a thinned list gave before, so for 1.15 s `Looks::fill` marks everything that it omits as `kExcused` (`may_stand`). `Update::follow` (trust/pairs.cpp) counts an excused look as
`listed` for every lie but a phantom, and a listing ends a hider's run at once. The moved car's next run then never convicts. That was not traced, but it no longer begins with a jump.
`may_stand` also holds after a silence of over 2 s, so a liar may be able to do this to itself. That was not tried.

**Fix.** A run that is under way shows that no sighting of its object stands, so `recall_omissions` (fusion/engine.cpp) takes that excuse away. The time in which any miss
may be new now starts once the list's omissions are due.

**Left.** A thinned liar whose leader changes more often than every 1.15 s, from before its lie, begins no run while that lasts. Nothing stored says what it listed.
`Resuming.AThinnedHiderIsCaughtThoughTheLeaderChangesEverySecond` shows it, and is expected to fail. It is caught within 3 s of the last change.
Where each change loses a report, no judge can do better: an honest sender whose listings fall in those reports is heard to say just the same. Where none is lost, storing each standing sighting's age with the dossier
would do. That has not been tried.

**Tests.** `test_a_thinned_liars_run_goes_on_through_a_handover` in tests/live/test_lost_runs.py.
