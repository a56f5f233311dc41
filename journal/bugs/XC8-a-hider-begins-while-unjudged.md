# XC8: a hider that begins in a short outage is never caught

Found by an independent tester.

**The promise.** A vehicle that steadily hides an object is caught within 3 s, and an outage adds at most half a second. A liar's trust is never higher than it would be with no fault, apart from the rounds that the fault delays.

**How it showed.** Both followers of a region are paused for a second, so scenes are degraded. In that second a vehicle begins to hide a pedestrian or a car, 15 to 25 m away and in clear view of four witnesses. It goes on after the
followers are back, with weight, and is not caught in the 10 s that were played. It showed in every run. A truck in the open was still caught.

It was first seen at the simulated junction of 300 vehicles, on overloaded nodes. A truck's hider began in 0.4 s without weight, and was never caught in 13 s of lying. With no overload it was caught in 2.4 s.

**Control.** With no pause the same reports get it flagged in 2.6 s.

**Cause,** from reading the code. A run of misses is strong only if it began with a vanishing (`Finder::vanished`), which is read from the vehicle's last votes. `Engine::fuse_unjudged` replaces those votes, and opens no pair.
The next judged report therefore finds an object that was never listed. `Dossier::forgotten_s` makes up for that only at a new leader, where there are no last votes at all.

**Fix.** `Changes` (tracker/unheard.h) keeps the objects that a sender began or ceased to list in unjudged reports. Each is news until a judged report meets two witnesses of it.
If a new leader's first reports are unjudged, the first judged one is treated as a takeover's.

**Tried.** Doing the same for reports that were judged and had no weight, as a lost vehicle's are, raised Flatland's accused from 28 to 36 of 4,158 drives and caught no more liars.

**Tests.** `test_a_hider_that_begins_while_scenes_are_degraded_is_caught` in tests/live/test_lost_runs.py, and tests/fusion/resuming_test.cpp.
