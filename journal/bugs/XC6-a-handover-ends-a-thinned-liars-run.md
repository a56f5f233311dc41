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

**Under leaders that last a second,** a hider began no run, since each new leader began the wait of 1.15 s again. The dossier now says for how long each of the 48 nearest objects has been absent from reports with none lost between.
It has that only during such a wait, so a calm round is no longer. Storing every standing sighting's age instead would have spared the one wait, and by estimate added a third to each thinned sender's dossier in every round.

**Tried for senders under 7 Hz.** No report of theirs follows on from the last, since its date leaves room for a lost one. So `follows_on` (intake/absences.cpp) went by consecutive numbers alone, where a report has them.
That took the weight of hiders at 2 and 5 Hz, and mended KJ4's test. But four tests of repeated outages in tests/fusion/outage_test.cpp then failed, with honest vehicles accused and trust that rose, so it was taken back. In those tests' outages a sender numbers no report, but its listings still fall due. So the pause passed for time in which it had left an object out.
With numbers that go on through the outage, those four pass and `Outage.GivesALiarNoTrustAndLittleTime` fails for a false class, which was not traced. A program that submits nothing while its link is down is like those senders,
so numbers alone won't do. The dossier would need the sender's usual step too.

**Left.** Where each change loses a report, no judge can do better: an honest sender whose listings fall in those reports is heard to say just the same. If the neighbours' leaders change as often, the hider loses its weight and is not flagged.

**Tests.** `test_a_thinned_liars_run_goes_on_through_a_handover`, `Resuming.AThinnedHiderIsCaughtThoughTheLeaderChangesEverySecond` and the last test of tests/live/test_open_every_takeover.py.
