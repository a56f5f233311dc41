# GJ4: a phantom that was listed before its witnesses came goes free

Found by a tester of the judge. It is partly a regression from [the new weighing of phantoms](../ghosts-and-phantoms.md).

**The promise.** A vehicle that steadily invents an object is caught within 3 s, counted while two independent honest vehicles see the place clearly. No known issue excepts an old phantom.

**How it showed.** There is no fault. A parked liar lists a standing phantom 9 m away. Exact witnesses drive up, stop round the place at 8 s, and stay for 52 s with nothing in the way.
These are the seconds from their stop to the flag, in `replay`, for a lie that begins at 0 s.

| phantom | witnesses | 7015ad8 | now |
| --- | --- | --- | --- |
| rider | 2 at 15 m | 2.0 | 19.6 |
| rider | 5 at 18 m | 1.9 | 18.7 |
| rider | 5 at 22 m | 2.6 | never |
| car | 5 at 28 m | 0.0 | 4.5 |
| car | 2 at 20 m | never | never |
| person | 2 at 28 m, or 5 at 30 m | never | never |

The witnesses' view is clear: if the lie begins after they have stopped, both judges flag it in 2.3 to 2.6 s, in the first row and the last two. The last two behave alike on three nodes, with two witnesses.

**Cause.** `refusal_of` asks for `kLongTrackedNats` more once a track is `kLongTrackedS` old, since "a real object has had many chances to be missed". The age includes time in which nobody could look,
so the liar earns the higher bar by lying for longer. That bar rose from 1.1 to 2 nats, and `kStrongestOldRefusal` now caps the strength at 1.4. The age could count from the first vote.

**To repeat.** With tests/live/sketch.py, put the liar at (-3, -9) and the phantom at (0, 0). Let `ring`'s vehicles come straight in at 15 m/s and brake at 5 m/s², giving their true speed and heading.

**Fix.** The age counts from when two first saw the object, or missed it in a good view. The riders of the table are now caught 0.3, 0.2 and 0.7 s after the stop, the cars before it, and the people after 1.4 and 1.3 s.
[GJ5](GJ5-three-that-drift-together-are-flagged.md) has the evaluation.

**Tried first.** Any two misses started the clock. Witnesses that drive up cast poor votes first, so the riders took 17 s, 13.5 s and for ever.

**Open.** A view that is only just good enough starts the clock before the run is strong. So two witnesses that stop 33 m from an old phantom car never catch it, and they catch a new one in 3 s.
A lower bar for what is old was not tried.

**Test.** `test_a_phantom_that_was_listed_before_its_witnesses_came` in `tests/live/test_drifts_and_old_phantoms.py`. Its car at 33 m with two witnesses is expected to fail.
