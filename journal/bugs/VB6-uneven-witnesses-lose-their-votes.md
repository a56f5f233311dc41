# VB6: witnesses that send only when an object is due have no vote for most of each second

Found by a tester of the clients, in 0.6.0.

**Promise.** A liar among two honest witnesses is down-weighted within 3 s, and a thinned sender's sighting stands until it is due again.

**How it showed.** Four thinned witnesses each have their objects due in two neighbouring tenths of each second, and send nothing in the rest. A truck that all four list was verified in 0 of 40
scenes, in 3 runs of 3. With empty CPMs between, it is verified. In twelve runs with two to four witnesses of that rhythm, a plain hider was flagged within 3 s in two, in 3.2 to 5.5 s in nine, and not
in 14 s in one. Four witnesses at an even 1 Hz, which send half as much, took 2.2 s.

**Cause, from reading.** `Source::take` lets a vote last for the lesser of the sender's last two gaps, so that a lost report lengthens none. After gaps of 900 and 100 ms that is 100 ms, though the
next message is 900 ms away. Senders that are not thinned fare the same.

**Fix.** A thinned sender's vote lasts for its longest gap that recurs, unless its numbers show losses or the node has lately stalled. Without the last condition, repeated pauses of a node accused honest senders.

**Left.** Senders of whole lists at an uneven rate still vote for the shorter gap.

**Test.** `test_witnesses_that_send_only_when_an_object_is_due_verify_a_truck` in tests/live/test_open_gateway_judging.py.

**A fault of the first fix.** An idle region's slow rounds passed for a stall, so the fix did nothing for 10 s after traffic began, and the test failed. Only a stall since the sender resumed counts now. A first guess blamed NA2's
count of silent witnesses. That change made no difference, and was taken out.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
