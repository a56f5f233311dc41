# VA3: a gateway's senders never correct a slightly wrong clock

**Found** by a tester of the library. With a leader 40 to 300 ms out, six right senders had no fresh scene in 45 s.

**Cause.** A frame's head is marked as cropped, and a client that does not crop acknowledged no cropped frame. So a request for no objects echoed nothing, and had no vote.

**Fix.** Such a request now echoes the head. By itself that would let any gateway that is 100 ms out move a right node. So the gateway's vote moves a clock only if three of its senders date their messages nearer to its time than to the node's. That is the rule by which the gateway yields to the cluster, the other way round.

**Test.** `FewScenes.EveryRequestEchoesAFrame`, `GatewaysClockTest.WithThreeGroupsItCorrectsANodeUntilAVehicleSidesWithThat` and `ByItselfItMovesNoClock`.
