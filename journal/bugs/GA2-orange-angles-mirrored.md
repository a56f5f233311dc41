# GA2: Orange's angles are mirrored

**Found** by a tester who read Orange's schema. A truck that faced east was shown facing north, and verified.

**Cause.** `z_angle` and `velocity_direction` were read as ETSI's Cartesian angles, anticlockwise from east. In the schema 2.1.1 (its-client, commit 4a2d93e0) both are an `angle_value`, which counts from north, and its Java class gives east as 900. Our simulator and our vectors shared the mistake.

**Fix.** `orange::mirrored` turns both as they are read, and the simulator writes them so. Shapes were already read from north.

**Test.** `Orange.AnObjectsAnglesCountClockwiseFromNorth`. The vectors' angles were set from their `meaning`.
