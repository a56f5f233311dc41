# J11: a false velocity drags a verified pedestrian

Found by a tester of 0.4.0.

**How it showed.** Three honest cars sent at 1 Hz with no velocities. A liar gave a standing pedestrian 7 m/s, and she was verified up to 6.6 m away.

**Cause.** A first sighting with no velocity took the track's, which was the liar's, and lent it weight. The track then ran off before a second sighting could correct it.
A velocity was checked against its sender's places only over one report, in which 7 m/s is too little to show.

**Fix.** A velocity that no two witnesses bear out is not borrowed, and what moves on it is not verified. A sender's velocities are checked against its places over a second.
A second sighting finds its first though the track has left. With the first of these alone, the liar still kept her unverified if the three sent at even intervals.

**Test.** `test_a_false_velocity_drags_nothing_that_is_verified` in `tests/live/test_doubt.py`.
