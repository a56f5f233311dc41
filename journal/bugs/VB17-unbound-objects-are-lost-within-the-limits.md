# VB17: unbound senders' objects are lost well within the stated limits

Found by a tester of the clients, in 0.6.0.

**Promise.** A region shows up to 256 objects of unbound senders, and a gateway carries 1,000 such senders by default.

**How it showed.** 480 unbound senders at 10 Hz each list one person, in four regions of one node. About 58% of their reports went unanswered, and half of the sampled scenes lacked 1 to 8 of at most
125 people, with no mark, in 3 runs of 3. With 160 senders none is lacking.

**Cause, from reading.** `kUnboundRate` in wire/responder.cpp gives all of a gateway's unbound senders 2,000 datagrams a second at a node, which is 200 senders' worth. docs/standard-messages.md does
not give that limit.

**Fix.** The allowance is 20,000, which is what the default 1,000 senders need. Strangers are still served only when nobody else waits.

**Test.** `AGatewaysStrangers.AreAllHeardAtTheirUsualLimit`.
