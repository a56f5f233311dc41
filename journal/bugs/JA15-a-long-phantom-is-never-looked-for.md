# JA15: a long phantom whose centre is out of range is never looked for

Found by a tester of 0.6.0. It is open.

**How it showed.** A phantom of 120 m, whose front is in plain view of four cars, is neither refuted nor flagged.

**Cause,** from reading the code. `Tracks::within` and `Survey::choose_looks` go by the range to a track's centre, and only a train that is borne out is cut to its nearest stretch.

**Tried.** The tracker keeps a list of its very long boxes. One that a single vehicle lists gets a look from each witness that its ground comes near, and is cut to the nearest stretch, as a real train is.

That is undone. It wrote past a buffer (JE1), and got a real train refuted by those that list only its near end (JE2), which is worse than this bug. A next try must count a box on the same ground as a sighting.

**Test.** `test_a_long_phantom_reaches_into_view` in tests/live/test_plain_lies.py, which is expected to fail.
