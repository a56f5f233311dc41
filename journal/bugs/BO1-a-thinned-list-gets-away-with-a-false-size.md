# BO1: a thinned liar is never caught for a false size, velocity or class

Found by the developer who fixed [AC3](AC3-an-outage-ends-a-thinned-phantoms-run.md), in the runs with no fault.

**How it showed.** Among four exact witnesses, a thinned list gave a parked car a length of 9 m, a speed of 8 m/s or the class of a pedestrian, each time that it listed it. It was not caught in 9 s. A phantom car took 5 s.

**Cause.** Between two listings the earlier sighting stands, and `Update::follow` took it for a true listing. So each run ended 0.35 s after it began.
A phantom's first listing was never charged: witnesses answer a new track only in their next reports, and the late look that makes up for that skipped sightings that still stand.

**Fix.** A run of alterations waits while the false sighting stands, and gains that time if the next listing is false too. A standing sighting that nobody shares gets the late look, once.
Those lies are now caught within 4 s, of which the first may pass before the object is listed at all. A phantom pedestrian takes 3.0 s, where it took 3.5.

**Cost.** A thinned sender now answers for a lasting error as any other does. In 32 hours of honest thinned driving in `town.toml` the flags went from 5 to 7, and with a tenth of the reports lost from 7 to 8.
One in each is a ghost cyclist that is flagged with whole lists too.

**Tests.** `ThinnedList.StandsByALieUntilItListsTheObjectAgain` in tests/fusion/outage_test.cpp. It fails on the source from before dd5bb73.
