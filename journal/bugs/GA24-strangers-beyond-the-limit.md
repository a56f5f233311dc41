# GA24: senders beyond `unbound_senders` are dropped with no mark

Found while mending [the region's table](R27-unbound-objects-dropped-with-no-mark.md). It is open.

A forger's station ids can take all of a gateway's room for strangers. A real stranger's objects are then missing, and only the gateway's `status` says so. The same holds for strangers' reports that a
busy node has no time for. No fix was tried: a gateway has no way to tell a region of what it has not sent.

**Test.** `test_a_stranger_for_whom_there_is_no_room_leaves_its_object_or_a_mark`, which is expected to fail.
