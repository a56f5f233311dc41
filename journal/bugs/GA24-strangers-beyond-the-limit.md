# GA24: what a gateway can't pass on is dropped with no mark

Found while mending [the region's table](R27-unbound-objects-dropped-with-no-mark.md).

**How it showed.** A forger's station ids can take all of a gateway's room for strangers. A real stranger's objects were then missing, and only the gateway's `status` said so. The same held for strangers' reports that a
busy node had no time for, for a message's objects past the 255th, and for messages that the gateway shed among forgeries or as it started.

**Cause.** A gateway had no way to tell a region of what it had not sent.

**Fix.** A listener's request can say that objects were left out, in a bit that 0.6.0 ignores. `Lacks` finds the roads that a dropped list reaches, and the shard tells each one's region twice. The mark lasts 1.3 s, through a takeover too.
The gateway also speaks for the nodes: a stranger's report that is unanswered after 150 ms is a lack. A node drops most such reports unopened, and so could not place them.
A message that the gateway never read is taken for that of whichever sender is overdue.

A sender attaches its certificate once a second, so no gateway can verify its first messages after a start. Those now go as a stranger's, which is what anyone's unsigned message does.

**Not built.** Marking the whole city for any message that is shed unread. One radio's noise would then mark every scene.

**Cost.** Anyone with a radio can keep scenes marked, as before. A gateway that starts beside a working one can mark scenes that lack nothing, for about 2 s.

**Left.** A sender of which no message has been read in 3 s can't be placed, so its shed messages mark nothing. In a `replay`, an overlong list marks only its sender's segment.

**Tests.** tests/gateway/lacks_test.cpp, `Unbound.AGatewaysWordThatItDroppedSomeMarksScenesThroughATakeover`, and `test_a_stranger_for_whom_there_is_no_room_leaves_its_object_or_a_mark`.

What is left has an expected failure: `AGateway.MarksTheRoadOfASenderWhoseFirstMessageAfterASilenceItSheds`.
