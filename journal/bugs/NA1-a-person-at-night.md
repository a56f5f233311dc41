# NA1: a person at night is refuted, and is in no CPM

Found by a review of 0.6.0.

**How it showed.** One lidar listed a person whom three cameras could not see in the dark. With no makes enrolled, she was refuted in every scene, and so left out of every published CPM.

**Cause.** Deniers had to be seen to detect people only where makes differed.

**Fix.** A miss of a person or rider is `inconclusive` beyond the range at which its sender has lately listed one that another sees too. An enrolled make speaks for its members, and vehicles of no make speak only for themselves.
Such a miss refutes nothing. It still makes a witness, lowers the existence and counts against her lister. It travels as a new value of an old byte, which 0.6.0 reads as a clear miss.

An inventor in a street with no people sends the same reports, so its phantom is now unverified too. It is still caught, and so her honest witness is still flagged (Q2).

**What failed.** Taking such misses out of the clear ones altogether. That also freed a liar that keeps listing a person who has gone, and left phantoms with no witnesses and a high existence.

**Test.** `test_cameras_of_no_make_do_not_refute_a_person_at_night` in tests/live/test_able_deniers.py.

**Her witness, with makes enrolled.** If under two vehicles near her are of its make or are seen to detect people so far off, its run waits. It has no weight once the run would convict it, and no flag. An inventor is flagged as soon as the others list a real person at that range.
With no makes, all sensors may be alike, and the street is the brief's own phantom pedestrian, byte for byte (tests/live/test_identical_recordings.py). That witness is still flagged.
The time of day was not used, since it would make a verdict depend on a clock and says nothing of tunnels. The tests are in tests/live/test_spared_witnesses.py.
