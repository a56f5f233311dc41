# XC3: when a cut heals, unmarked scenes lack what the slow senders beyond it see

Found by an independent tester.

**The promise.** An object with too few witnesses is never silently dropped, and thinned lists and senders at 1 to 5 Hz are understood.
After a time when another node may have answered a region's vehicles, the marks last until slow senders have listed everything again.

**How it showed.** Ten vehicles report once a second, and each sees a pedestrian of its own. They are cut off for 4 s with a follower, which answers them. A watcher stays with the leader. The marks end about 0.4 s after the
cut heals, and for the next 0.6 s the watcher's fresh, unmarked scenes lack up to six of the ten pedestrians. The follower had answered a report of each within the last second. It showed in every run.

**Control.** With no cut, or a cut of 1 s, no unmarked scene lacks a pedestrian.

**Cause,** from reading the code. [TC5's fix](TC5-a-new-leader-drops-slow-senders-objects.md) makes a gap last for `slowest_listing`. `Region::note_rival` takes that from the leader's own voters, which forget a vehicle after about 2 s of silence.
The vehicles that the gap is about are just those that the leader does not hear, and the follower never says how slow they are. The same should follow for thinned senders, and for the neighbours' scenes.

**Fix.** The slowest listing is kept for as long as another node may be answering, and for the gap after that.

**What was tried.** Taking every such gap to have a thinned sender in it would also cover one that sets out during the cut. It added a second of marks to each fault, and three tests of the promised 250 ms failed.
What such a newcomer sees was never in the leader's scenes, and comes with its next report.

**Tests.** `SlowSender.AfterAFollowerHasAnsweredItAlone`, and `test_what_slow_senders_see_stays_when_a_cut_heals` in tests/live/test_thinned_senders.py.
