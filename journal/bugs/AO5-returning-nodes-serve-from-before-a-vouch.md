# AO5: nodes that return after a sound vouch serve from their old state, and raise a false alarm

Found by a tester of the operator's tools. It is related to L7, but there is no cut, and the vouch lost nothing.

**Promise.** No failure raises a vehicle's trust, and a node that returns with an old disk catches up before it votes or leads (docs/promises.md). The alarm is for a node that returns
"with a newer copy" (docs/runbook.md).

**How it showed.** Four of five idle cabinets are lost, and an operator vouches. Three nodes are added, the four are drained, and later the fifth is replaced. Three liars are flagged and confirmed.
Then the four are repaired and switched on, while every other node is up.

- They elect leaders among themselves, in epoch 2, and serve beside the real ones, in epoch 1002, for 2 to 3 s. The three liars start up then, with new frame files and the four among their seeds,
  and invent a person. In 3 runs of 11, all three reached the old side, where they were newcomers with weight. About 60 fresh scenes that were not degraded showed the person as **verified**. They were marked truncated.
- In 11 runs of 11, every region then raised "records were lost", which takes all its vehicles' weight until a second vouch. No flag had been lost. The old side's own commits are what the region lacks.

**Control.** With the four left off, the phantom is never verified, and there is no alarm. If the member that was vouched for is still there, it tells the four at once, and there is no alarm either.

**Cause.** A vouch does not fence the members that it passes over, and the cluster file does not record it. Four of five are a quorum of the old roster. They ask outsiders only after `kLongestRetry`
without a quorum (`Replica::probe`), so they elect first, and learn of the newer roster only when they invite a preferred node.

**To repeat.** Follow the steps above on five nodes with directories of their own, with the liars enrolled before the loss. Start three Python clients 0.2 s after the four nodes.

**Fix.** A quorum of restarted disks that lacks a member asks the other preferred nodes before it elects, and gives a silent one 100 ms. A replica also asks each node that a newer cluster file brings, at once, even if it leads.
And a copy notes since when its record has been unchanged, so takeovers and changes of membership that a vouch passed over raise no alarm. A wait of 400 ms was tried, and broke the limits of two tests of a restart.

**Second fix.** An answer that took over 100 ms came too late, as a first link over a real network may. A silent node now has 1 s, unless the link to it has failed.

**Tried and dropped.** Three nodes called each drained one every second, to bring it the newer cluster file. It changed nothing, since a node refuses a link from any key that its own file lacks. Admitting strangers would
open the links to anyone. Making every quorum that lacks a member wait 400 ms, so that such a call could come first, failed four tests of recovery.

**Third fix: a fence.** With the vouched node off and no node added, the old four served a confirmed liar with its old weight for as long as that lasted, even with an operator watching. Nothing that she could bring them told of the vouch.
`vouch` now publishes the epoch in which each region went on, as the act `region_fenced`. A replica whose copy is of an earlier epoch steps aside and may not stand, and `status` says why. Any command, console or archive brings the file.
A second vouch leaps over the fence, so its frames are above the first one's. Nodes of 0.6.0 pass the act on, and ignore it. A region that is not served within the command's 10 s gets no fence.

Having `vouch` revoke those nodes was not built. It needs the same file to reach them, and would end every other region's replica on a node that one region gave up.

**What is open.** If the old members' cluster file lists no running node that knows of the vouch, they serve until an operator's command or such a node reaches them. Their disks and input are those of four nodes after a power cut,
with the fifth dead, and those must serve. If they changed any record meanwhile, the alarm is raised, rightly. Replacing the lost nodes, as the runbook says, or wiping their `data`, prevents it.

**Cost.** A restart that lacks both a member and a spare takes 100 ms more, or 1 s if the spare is silent.

**Tests.** The two tests of nodes that return after a vouch in `tests/live/test_after_operators.py`, of which the second is expected to fail. `AQuorumThatAVouchLeftBehind...` and `SuchAQuorum...` in `tests/replica/old_copies_test.cpp`.

## Fourth fix: messengers

The nodes that the region went on with were running in the open case, and only the link kept them out. Each node now has a *warrant* in the cluster file, which is the authority's signature on its key. One that is refused calls again with it, as a messenger.
The old node takes a signed file over that link, and gives nothing. A key that it knows to be revoked is refused, and no messenger speaks to an heir, which may be of a restored cluster.

The nodes of a fenced region call, every 200 ms, each node that has yet to show them the fence. Restarted nodes that lack a member leave 1 s for that call, but only if their disks had not been written for 3 s, which any vouch takes. That is why the tests of recovery,
which a wait of 400 ms for all had failed, are not touched.

Revoking the nodes was weighed again. It needs the same messenger, and a revoked node can never show the newer copy that raises the alarm. A signed notice in one datagram would stop them too, but not bring the file by which they rejoin.

**Cost.** Such a restart takes 1 s more. A node that is off is dialled five times a second by five others, in a cluster that has had a vouch, until it is replaced or revoked. Each node takes 66 bytes more of the cluster file.

**Left.** No node that knows of the vouch can reach them within that second, or the nodes that do were added by 0.6.0 and nothing has been published since. The proof above stands for the first, and
`test_nodes_that_return_after_a_vouch_lead_nothing_though_no_other_runs` is expected to fail. The former expected failure now passes.

## Fifth fix: the panel

A vouch now stores its fence on most of [a panel](../a-panel-that-fences.md), and restarted members give no weight until most of that has answered. So it no longer matters who reaches whom, or how soon.
`test_members_that_a_vouch_gave_up_give_no_weight_though_no_other_runs` in `tests/live/test_blackout.py` shows it on twelve nodes. It stays open where the lost members are most of the panel, as four of five nodes are, and after `--force`.
