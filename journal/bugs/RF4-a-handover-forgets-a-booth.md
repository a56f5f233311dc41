# RF4: a change of leader flags a car for a person who is going behind a booth

Found by a tester of 0.7.0, who played the live tests' streets to a cluster whose leader kept changing. It breaks promise 5 (D3): the sensors are exact, and nobody lies.

**How it showed.** A person walks behind a booth that only one of four cars lists, as in `test_a_person_walks_behind_a_booth_that_one_vehicle_lists`. Its region's leader is stopped by SIGTERM within about 0.2 s of when she goes out of that car's sight.
The car is flagged for hiding her 2.3 s later.

**Control.** With no change of leader, or one half a second sooner or later, nobody is flagged.

**Cause,** from reading. `ClutterMemory` is kept by the engine and not in the dossier, so a new leader's first look finds no booth in the way. The run begins with no excuse, and by `could_have_gone_behind` such a run gains none later.
A handoff of the dossier empties that memory too, which was not tried.

**Fix.** A memory that has just begun takes the clutter of the first report, apart from what the dossier's last list shows to be new. So a hider still can't bring a post in at a handoff.

**Test.** The second of tests/live/test_open_takeover_verdicts.py.
