# JA15: a long phantom whose centre is out of range is never looked for

Found by a tester of 0.6.0.

**How it showed.** A phantom of 120 m, whose front is in plain view of four cars, is neither refuted nor flagged.

**Cause,** from reading the code. `Tracks::within` and `Survey::choose_looks` go by the range to a track's centre, and only a train that is borne out is cut to its nearest stretch.

**Tried.** The tracker keeps a list of its very long boxes. One that a single vehicle lists gets a look from each witness that its ground comes near, and is cut to the nearest stretch, as a real train is.

That wrote past a buffer (JE1), and got a real train refuted by those that list only its near end (JE2), so it was undone.

**Fix.** The same search, before the looks' room is sized, and with two conditions. A witness that lists any vehicle or unclassed box on the train's ground does not look for that stretch. Nor has one whose claimed range or field leaves out the train's centre, since some sensors go by that.
In 300 random streets with a real train of 27 to 150 m that one car lists whole, and the rest by its centre, in part, by wagons or by one end, 24 refute it or accuse somebody, where 42 did.
One of the 24 is new for the reason that the phantom is now caught: its witnesses claim 80 m, and list nothing of a train beside them whose centre is over 60 m off.

**Left.** A phantom whose centre is beyond its witnesses' claimed range stays unverified, and nobody is accused.

**Test.** `test_a_long_phantom_reaches_into_view` in tests/live/test_plain_lies.py, and `test_a_train_that_others_list_in_part_is_not_refuted` in tests/live/test_open_trains_and_screens.py.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
