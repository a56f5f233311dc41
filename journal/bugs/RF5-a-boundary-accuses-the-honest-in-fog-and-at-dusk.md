# RF5: a boundary between regions gets honest vehicles flagged in fog and at dusk

Found by a tester of 0.7.0, who drew a boundary through each street of the live tests. It takes no fault and no liar, and breaks D24 and D25. Three real nodes and `replay` agree.

**How it showed.** Two cameras 22 m apart lose a person at dusk, whom three lidars see. With a boundary between the cameras, both are flagged 2.4 s later.
In fog, two cars that can't see a truck over 30 m off are both flagged if a boundary runs between them. A boundary also takes away the excuse of a low sun, in `replay`.

**Control.** On the same roads in one region, nobody is.

**Cause,** from reading. `Visibility` has voices only for the vehicles that its region judges. A neighbour's views bring their votes against a vehicle, but not what their senders lack, which is its excuse.

**Fix.** Twice a second, the view of a vehicle with weight carries its voice: its make, how far it sees and is blind for each class, and whether it lacks anything. The neighbour seats it in its own polls, for vehicles within 75 m of it.
It is a new field of about 25 bytes beside the packed view, which 0.6.0 skips.

**Left.** A vehicle whose view does not reach a region has no voice there, and nor has one that a node of 0.6.0 judges.

**Tests.** The first two of tests/live/test_open_boundaries.py.
