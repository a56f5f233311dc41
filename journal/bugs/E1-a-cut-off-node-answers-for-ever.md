# E1: a cut-off node answered for ever, and the marks ended

Found by a tester of 0.4.0. One of five nodes was cut off with a vehicle that saw a pedestrian. After 30 s, everyone else's scenes lacked her and were not marked.

**Cause.** The leader marked scenes while a member was silent, and stopped when it dropped that member. Nothing stopped the member answering.

**Fix.** A lease. Nobody answers for a region more than 8 s after a commit that it had a part in. A follower renews its lease by a round trip after each bulletin, counted
on its own clock from when it asked, so no delay lengthens it. The leader grants it from the follower's last acknowledgement, and marks scenes until 8.1 s after
that or after its own takeover. It goes on counting a member that has left the roster. A silent member that may be active is not moved off the roster within its lease, or
the next leader would not know of it.

| option | verdict |
| --- | --- |
| mark for as long as any former member may be running | Not built. A machine that is scrapped would mark its regions for good |
| leave a lone node's answers out of the promise | Not built. It is a weaker promise |
| **a lease** | Chosen. Its length trades service without a quorum against marks after a crash |

**Cost.** A region of three or more members that loses its quorum gives degraded scenes for 6 to 8 s, and then none. It used to give them for as long as the outage lasted.
No design has both that and an end to the marks, since a lone node can't tell dead peers from a cut. Each active follower exchanges two more messages a second.

**Tests.** `Scripted.TheLeadersScenesAreMarkedWhileAMemberAnswersANewcomerBeyondACut` now lasts 42 s, and the simulator's story of an outage may maroon a node with a vehicle. Tests that
wanted a lone follower to answer for over 8 s now want it to stop, or look within the lease.
