# Four tests that the account of sight had loosened

Each was run again in its form of 0.5.0.

| test | as in 0.5.0 | now |
| --- | --- | --- |
| `Successor.LetsNoNewcomerInALane...` | Not rerun. It counted every believed object, and the three watchers no longer deny each other | It counts objects of every class again, apart from the watchers' row |
| `ShownTest.APhantomThatFirstShowed...` | Fails. Its liar and its deniers list none of each other, as two aisles with a wall between them do | The liar lists two deniers. The assertion is unchanged |
| `ATruckBehindAWallMayBeMissed` | Its sender lists cars behind the wall on both sides of the truck, which shows that the wall is gone | That input is a test of a catch. The sender that is spared now lacks all that is behind the wall |
| `Votes`: a sighting beyond the place adds to a miss | Holds, and had no test | Restored |
| `Votes`: a person 1 m beside the line weakens a miss | Fails, since that rule went | A person in the line does |
| `Votes`: one that misses three cars of four refutes nothing | Fails. The cars were 45 m off and behind it, and say is now taken by range and side | The cars are on the side of the miss |
