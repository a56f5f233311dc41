# G14: a dead machine kept its regions' scenes marked

A stated limit of 0.4.0, which a tester of 0.4.0 measured. A machine without power marked scenes for 30 s, and in a cluster of three until it came back.

**Cause.** It might have been cut off and answering vehicles, for any length of time.

**Fix.** [The lease](E1-a-cut-off-node-answers-for-ever.md) ends the marks after 8.1 s. They come again for as long after a takeover while it is still a member, since a new
leader doesn't know when its predecessors last heard from it.

**Test.** `Scripted.AMemberThatDiesWithoutAWordMarksScenesForItsLeaseAndNoLonger`.
