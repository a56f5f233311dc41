# JA15: a long phantom whose centre is out of range is never looked for

Found by a tester of 0.6.0.

**How it showed.** A phantom of 120 m, whose front is in plain view of four cars, is neither refuted nor flagged.

**Cause,** from reading the code. `Tracks::within` and `Survey::choose_looks` go by the range to a track's centre, and only a train that is borne out is cut to its nearest stretch.

**Fix.** The tracker keeps a list of its very long boxes. One that a single vehicle lists gets a look from each witness that its ground comes near, and is cut to the nearest stretch, as a real train is.

**Cost.** Witnesses whose sensors list a train only while its centre is in range would now accuse the one vehicle that lists it. No real sensor is known to work so.

**Test.** `test_a_long_phantom_reaches_into_view` in tests/live/test_plain_lies.py.
