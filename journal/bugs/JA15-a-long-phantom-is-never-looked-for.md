# JA15: a long phantom whose centre is out of range is never looked for

Found by a tester of 0.6.0.

**How it showed.** A phantom of 120 m, whose front is in plain view of four cars, is neither refuted nor flagged.

**Cause,** from reading the code. `Tracks::within` and `Survey::choose_looks` go by the range to a track's centre, and only a train that is borne out is cut to its nearest stretch.

**Fix.** None was tried.

**Test.** `test_a_long_phantom_reaches_into_view` in tests/live/test_plain_lies.py, expected to fail.
