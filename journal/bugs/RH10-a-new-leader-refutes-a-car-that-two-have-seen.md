# RH10: a new leader refutes a real car that two have long seen

Found by an independent tester of the core. It breaks F1, for 0.1 to 0.4 s.

**How it showed.** In `test_a_car_that_two_have_seen_is_not_refuted_when_two_lose_it_together`, one of a car's two witnesses and a newcomer lack it for 1.3 s. With one leader it is never refuted. If the leader changes in that lapse, or up to 0.8 s before it, it is refuted in two to four scenes.

**Cause,** from reading. `Parties::settle` shields a track only from its eighth round under this leader, and a save has no `rounds_unrefutable`. But a miss of an inherited track refutes at once.

**Fix.** A restored track that was believed is shielded from refutation for 4 s, as if its witnesses had just seen it. The cost is that a believed object that has gone stays unverified, and is not refuted, for that long after a takeover.

**Test.** `ARestoredTrackIsShieldedFromRefutationOnlyIfItWasBelieved` in tests/tracker/tracker_test.cpp. The tester's street, on three nodes, refuted nothing.
