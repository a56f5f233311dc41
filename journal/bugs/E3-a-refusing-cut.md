# E3: a cut that refuses connections left scenes unmarked

Found by a tester of 0.4.0. A firewall on the leader's machine answered TCP with resets. For 5 s, all 49 scenes of other vehicles were fresh and unmarked, and lacked a
pedestrian that the leader had been told of.

Its cause, its fix and its tests are [H2's](H2-a-rejecting-firewall.md).
