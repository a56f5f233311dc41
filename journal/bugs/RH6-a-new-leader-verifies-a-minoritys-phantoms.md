# RH6: a new leader verifies a minority's phantoms

Found by an independent tester of the core. It breaks S36 and F1.

**How it showed.** Three of seven vehicles invent a ring of ten trucks, as in `test_three_that_invent_a_wide_ring_of_trucks_get_no_honest_vehicle_flagged`. With one leader none is verified.
About 0.2 s after half or more of the changes of leader, up to five are verified for one scene, which is marked truncated. With three of eight and a ring of cars 13 m out, some were verified on and off for 2 s.

**Cause,** from reading. The phantoms hide each other from the honest, so their beliefs are high, and only `rests_on_outvoted` withholds them. A save has the belief and not that mark, and a restored track can be verified before the disputes have been counted again.

**Open.** It shows in too few scenes for a test that never fails. To repeat it, play that street to three nodes and stop the leader with SIGTERM 2.5 s into the lie.
