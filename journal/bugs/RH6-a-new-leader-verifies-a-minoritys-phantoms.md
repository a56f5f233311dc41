# RH6: a new leader verifies a minority's phantoms

Found by an independent tester of the core. It breaks S36 and F1.

**How it showed.** Three of seven vehicles invent a ring of ten trucks, as in `test_three_that_invent_a_wide_ring_of_trucks_get_no_honest_vehicle_flagged`. With one leader none is verified.
About 0.2 s after half or more of the changes of leader, up to five are verified for one scene, which is marked truncated. With three of eight and a ring of cars 13 m out, some were verified on and off for 2 s.

**Cause,** from reading. The phantoms hide each other from the honest, so their beliefs are high, and only `rests_on_outvoted` withholds them. A save has the belief and not that mark, and a restored track can be verified before the disputes have been counted again.

**Fix.** A save lists the tracks that rest on outvoted witnesses. A new leader keeps that mark for 1.3 s, while it counts who loses again.
The mark alone was not enough: the first round found the liars' accounts not yet outvoted, and cleared it.

**Test.** `WhatRestedOnOutvotedWitnessesStillDoesWhenItIsRestored` in tests/tracker/tracker_test.cpp. The tester's street, on three nodes, verified no phantom in 12 takeovers.
