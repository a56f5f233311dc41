# SG5: a thinned inventor whose lists come 250 ms late keeps its weight

Found by a tester of the round's fixes, with `replay`. It breaks promise 5, since reports of up to 500 ms old are accepted and shown.

**How it showed.** A thinned sender invents a person 16 m from three honest cars. Its empty reports are on time, and those with objects come 250 ms late. The phantom is in the scenes, and after 17 s the liar still has its weight and no flag.
Before the fix of VF8 it lost its weight in 2.6 s. With 350 ms, or with 250 ms and the phantom listed just after the rest, it went free before too.
A thinned hider whose lists are 250 ms late is now flagged, which it was not, but loses its weight after 5.5 to 7 s, against about 4.

**Control.** With lists that are 50 or 150 ms late, it is caught in under 3 s.

**Cause,** from reading, and not confirmed. `FullList::add_overtaken` puts the listing in the next view with an age, so its look is `kExcused` and no claim. The finder judges those only while they are younger than `kLatestLookS`, which a late one never is.

**Fix.** An overtaken listing that nobody else gives enters the next view as a fresh claim, moved on by its velocity.

**Test.** tests/live/test_open_overtaken_lists.py.
