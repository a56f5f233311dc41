# YC2: one vehicle that parks after a node's crash stops the catching of liars for 10 s

Found by an independent tester. It comes from the fix of [XC4](XC4-witnesses-cut-off-with-a-follower.md), whose entry names the doubt as a cost. The promises make no such exception.

**The promise.** A steady liar is caught within 3 s, and an outage adds at most half a second. The one stated limit is a lie during a cut, that the cut-off region's vehicles could bear out.

**How it showed.** Three nodes serve one region, and one is killed, a follower or the leader. There is no cut. A vehicle with a range of 80 m, which is 240 m down the road, is switched off just then.
A liar invents a pedestrian among four honest witnesses, who all keep their weight. It is caught after 10.6 s, and the phantom is not refuted for 10 s. A lie of 7.5 s is never flagged at all.
It showed in every run.

If two vehicles park, 240 m to either side, the hider of a truck between them takes 10.3 s to catch, and the truck is unverified meanwhile.
The vehicle may stop at any time in the 8 s after the crash, so in a busy region this should follow most crashes.

In an 80 s campaign of kills and restarts alone, on five nodes with vehicles coming and going, 8 of 62 liars kept their weight for too long, and at least two were never caught.
Those were not traced to this cause.

**Control.** If the far vehicle goes on reporting, the catch takes 2.5 s. **0.4.0** catches the phantom in 2.5 s and the hider in 2.2 s, with the same crash and the same parking.

**Cause,** from reading the code. `Absentees::find` takes any vehicle that stops within a dead member's lease for one that is cut off with it. Three things make that much wider than the missing vote.

- `Neighbours::without_votes` gives it a range of 300 m, though the region knows what it claimed and saw.
- One disc holds all the absentees, so two at a region's ends put all between them in doubt.
- A single absentee is enough, though its one vote could not change four against one. Unlike a neighbour's, the region's own absentees can be counted.

The time in doubt is also lost if the lie ends first.

**Fix.** Each absentee has its own disc and the range that it has shown this leader, or 300 m if none. Very many share discs ([CC2](CC2-seventeen-strangers-put-a-region-in-doubt.md)). They are counted: a finding or a status is in doubt only if enough are in reach to level the votes on its object.

**Limit.** Where as many vehicles stop within reach as the witnesses outnumber the liar by, the catch still waits for the lease. The leader can't tell them from seconders that are cut off.

Both send nothing, and only the end of the lease or their return tells them apart. To convict sooner is to bring back XC4, where two liars get an honest vehicle flagged.
`DoubtTest.ALiarIsCaughtThoughManyParkBesideItJustAfterAFault` shows it, and is expected to fail.

**Tests.** `DoubtTest.NorDoesOneThatKeepsTooFewAwayToMatter`, and `test_a_liar_is_caught_though_a_far_vehicle_parks_while_a_follower_is_down` in tests/live/test_missing_votes.py.
