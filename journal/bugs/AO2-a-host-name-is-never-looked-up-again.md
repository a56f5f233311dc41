# AO2: after a cabinet's address changes, its peers dial the old one for good, and `status` names no fault

Found by a tester of the operator's tools.

**Promise.** A node may be listed by its host name (docs/deploying.md). A dead cabinet "catches up by itself when it returns", or after `nodes replace NAME`, and `status` "names each
silent node and stuck region and says what to do" (docs/runbook.md). A liar is down-weighted within 3 s once no fault is left.

**How it showed.** Five nodes are listed by host name. One dies, and the operator runs `nodes replace n1`. The new machine has the same name and another IP address, and DNS is
updated when it is installed, after that command. In a second case, nothing is replaced: n3 restarts with a new address, which DNS already has. Over a minute later, in both:

- A vehicle has had no weight in any of its 150 reports. In the second case it is a hider in clear view, which is not judged or flagged. The five other hiders are.
- In the first case a third of all scenes are marked truncated.
- One region stays at four members, and `status --wait` exits with 1. Yet `status` says that all regions are served and all nodes are up, with no trouble and no advice.

Each showed in 2 runs of 2. It did not show when the node that moved had two lanes, as many as any peer.

**Control.** If DNS is updated before `nodes replace`, every vehicle has weight and no scene is marked. A bare `publish` also mends it.

**Cause.** A node looks host names up at its start, when a new cluster file comes, and while a name has no address at all (`lacks_address` in `src/service/node/node.cpp`). Dials that keep failing
never cause a look-up. The node that moved dials its peers, which hides most of this, but each of its lanes reaches only one lane of a peer. The peer's other lanes must dial, and never get through.
Apart from that, `status` prints nothing when `Survey::is_settled` is false only because a preferred node that is up has no seat (`src/tools/admin/survey_text.cpp`).

**To repeat.** Put five nodes in network namespaces, with their names in a private `/etc/hosts`, on six regions. Kill n3, give its namespace another address, change the file, and start it.
After a minute, play a group of five with a hider in each region, enrolled beforehand, so that nothing is published.

**Fix.** A link that is lost or can't be made has its node's name looked up again, at most every 4 s (`link::HostLookups`). Nodes and the operator's client, and so the console, share that code.
`status` names a node that is up and has no seat yet.

**Test.** `test_peers_find_a_node_whose_name_comes_to_mean_another_address` in `tests/live/test_names.py`, and `SurveyTest.NamesANodeThatIsUpAndHasNotBeenGivenItsSeat`. Both failed before the fix.
