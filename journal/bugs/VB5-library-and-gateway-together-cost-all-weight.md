# VB5: a vehicle that reports by the library and is also heard by a gateway has no weight

Found by a tester of the clients, in 0.6.0.

**Promise.** A repeated report counts once, and a liar among honest witnesses is down-weighted within 3 s. `enrol` gives a gateway's vehicle a key of its own, and no page warns against using both.

**How it showed.** Four honest vehicles submit each list through the library, and also send it as a CPM of the same date. From 3 s on, a truck that all four see was never verified, and a fifth vehicle
hid it unflagged for 7 s, in 3 runs of 3. No scene was marked. With the CPMs alone, the truck is verified and the hider is flagged.

**Cause, from reading.** `Region::fuse` names a carried report by its date, and a native one by its date and fingerprint. So `Visitor::admit` takes the later copy for a backdated report, and after six
of those the vehicle is `kWeightless`.

**Fix.** A report from the library and one from a gateway are one, if their dates are within the millisecond to which a standard message rounds. The first to come counts.

**Test.** `test_witnesses_that_also_use_the_library_keep_their_weight` in tests/live/test_open_gateway_judging.py.
