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

**Left.** A sender of which no message has been read in 3 s can't be placed, so its shed messages mark nothing.

**Tests.** tests/gateway/lacks_test.cpp, `Unbound.AGatewaysWordThatItDroppedSomeMarksScenesThroughATakeover`, and `test_a_stranger_for_whom_there_is_no_room_leaves_its_object_or_a_mark`.

## Later: marking all that it could have reached

A scene that lacks an object and does not say so is worse than one that is marked for nothing, so the option that was not built now is. The inbox says whose messages it shed. Each marks the roads within 30 m for each second since its sender was heard.
One of an unknown sender, or one that the kernel dropped, marks every road. That replaces the guess that a drop belonged to whichever sender was overdue. It costs marks on the whole city while a gateway is overloaded by senders that it does not know.

## Later: in a replay

A recording from `convert` has no gateway's words, so a cut list marked only its sender's segment. `replay` now marks each road within the sender's range or its farthest listing, and 30 m more.
What is left out is the farthest, and may be beyond both. `convert` then adds an unbound line whose `range` says how far.

**Not chosen.** Marking all that a message can reach, which is over 3 km. Raising the sender's own `range`, for which it would then answer. Marking in the region, which would serve `drive` too, but knows of no far region to tell.

**Left.** `drive` of such a recording marks only the sender's segment.

**Tests.** tests/live/test_cut_lists.py, of which two failed before.
