# GA11: long signed messages leave no evidence

**Found** by a tester of gateways. A liar whose messages had 6.5 KB left none with its flag.

**Cause.** A request could have eight datagrams, so longer messages were not kept, though they had weight. And a region asks for them only in its answer to a later report, which a silent liar never sends.

**Fix.** A gateway's request may have 72 datagrams, which holds all that a flag keeps. A longer signed message is refused. Once a sender has been silent for 1.2 s, its messages are offered unasked, and the region keeps those that bear on a flag.

**A liar that leaves at once.** The answer that steers it on now asks too, and the gateway sends to the region that gave the last scene. After a jump to another region, or off the map, it offers them unasked. Offering at every handoff would be 200 trails a second in the pilot, up to 13 MB.

**Left.** A gateway that dies takes its trails with it. Asking as a pair enters the second tier would mend that, and was not built: it would tell a fleet that runs its own gateway just when to stop lying.

**Tests.** tests/gateway/evidence_test.cpp, `AShard.OffersWhatASenderSignedOnceThatFallsSilent` and `Couriers.BringANodeTheLongestSignedMessage`.
`ACarriedLiar` in tests/host/evidence_test.cpp has the node's half, and its first fails without it.

**Open.** A courier speaks as its vehicle, so a revocation within half a second of a flag shuts the messages out too. That test is expected to fail. Letting a revoked vehicle's gateway through for this alone would open the check that shuts out stolen keys, and was not built.
