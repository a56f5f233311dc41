# RF1: a train that is reported beyond a cut link is missing, with no mark

Found by a tester of 0.7.0. It breaks promise 3 (S8, B7), and is what is left of FA4.

**How it showed.** Five streets are 200 m apart, each in its own region. The link between the leaders of the first and the fourth is cut. A sender in the first then lists a train of 740 m, whose centre is 280 m away and whose nose lies across the fourth.
Its reports are answered. For as long as the cut lasts, the fourth street's scenes are fresh, unmarked and lack the train.

**Control.** With no cut they have it.

**Cause,** from reading. A region listens to those within 300 m, and to any other only once that has told it of a longer reach. `Neighbours::would_be_lost_unseen` refuses a report until such a region has heeded that, but goes by each object's centre alone.
Since FA4 a scene owes every box that touches its ground.

**Fix.** It goes by the ground that each box covers, the sender's own too. So such a report is refused until the far region has heeded its reach, as in [G2](G2-a-far-sighting-across-a-cut.md).

**Tests.** `Reach.SoIsOneThatListsATrainWhoseEndIsOver300MOff`, and the first of tests/live/test_open_core_faults.py. That asked for a mark that no node beyond the cut could know to give, and now also accepts that the reports are refused.
