# KA3: one gateway outvotes every node's clock

**Found** by a tester of clocks. A gateway and its twelve senders were 2 s slow. Three right vehicles got 15 fresh scenes of 357.

**Cause.** Each carried vehicle's group voted with the gateway's stamp.

**Fix.** A gateway has one vote, which moves a clock only if no vehicle or leader has confirmed that for 30 s, or allowed it for 5 s. One vehicle that agrees with the node undoes such a move.

Counting it as one more group was weighed first. It would then be a third of the votes beside two right vehicles, which is enough to keep a wrong correction.

**Test.** `GatewaysClockTest.ItsSendersDoNotOutvoteTheNodeAndOneVehicle`.
