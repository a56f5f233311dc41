# RS3: the first node, restored with its cluster file, gives a flagged liar its weight

Found by a tester of the fixes. The fix of [E5](E5-old-disk-of-a-sole-member.md) says that such a node leads, but the documents promise otherwise.

**Promise.** No failure raises a vehicle's trust. A node with one old disk catches up before it leads, with no operator: "Empty or old: do nothing".

**How it showed.** A cluster of one is backed up whole, as a machine's image or a copy of its state folder would be, and grows to three. Two liars are flagged.
After a power cut, n0 is restored and starts 3 s before the others. It leads every region at once, and its scenes give the hider weight again.
When the others return, the flags are back, but the regions that had traffic raise the alarm that records were lost, and have no weight until an operator vouches.
It showed in every run.

**Control.** With the old store and the present cluster file, n0 waits, and there is no alarm. With the other nodes running on the same machine, n0 led for about
40 ms in both of two runs, and no vehicle saw it.

**0.4.0** has it too, with either cluster file.

**Cause.** `Replica::awaited_outsiders` takes the nodes to wait for from the cluster file, which is on the same disk as the store. A node that is alone in its file
can't tell such a start from a plain restart. The nodes' links and the vehicles could: a vehicle has had a higher frame, and has heard of other nodes.

**Fix.** Whoever knows better now stops the node.

- Each request names the highest node that its vehicle has heard of, from its seeds, its kept contacts or steering. A node that is alone in its file, and
  doesn't list that one, refuses the report as `unserved`. A false claim costs only the vehicle that makes it.
- A sole member that is given a cluster file which added a node before it started doubts its disk again, and waits as if it had started from that file.
  Any operator's command or feed brings one. [No clock is asked](BS3-an-operators-clock-stops-a-sole-member.md).

| option | verdict |
| --- | --- |
| stop leading when a vehicle acknowledges a higher frame | Not built. One liar could stop a cluster of one node |
| the client drops such scenes | Not built. The node would still commit what it was sent, and raise the alarm |
| **refuse the vehicles that know better** | Chosen |

**What no design can do.** Take the same image in two worlds: in one the cluster never grew, and in the other it did. Until the node hears from a peer, an operator or a
vehicle that has seen the growth, it has the same disk and the same input in both. It must serve in the first, so it serves in the second. Vehicles that never
heard of another node, or whose library is older than 0.5.0, are therefore served. If it commits anything meanwhile, even the parking of a dossier, the alarm is raised when the peers return.
The same goes for a node whose old file already lists the others, as drained.
A node could refuse every start as a sole member until an operator vouches, but then no cluster of one would return from a power cut by itself. Noticing that its files were copied would miss a
disk's image, and would stop a node whose folder was only moved.

**Cost.** The number has four bits, which 0.4.0 ignores, so it protects only a node numbered under 15. A field of its own was tried, and stranded vehicles after going back to 0.4.0. A cluster that is rolled back to one node on purpose refuses those vehicles until as many nodes have been added again.

**Tests.** `test_a_whole_backup_of_the_first_node_gives_no_liar_its_weight` and `test_a_restored_first_machine_serves_no_vehicle_that_has_heard_of_the_others` in
`tests/live/test_old_disks.py`, and `ASoleMemberStopsLeadingOnceItLearnsThatItsClusterFileWasOld` in `tests/replica/old_copies_test.cpp`.

**A second reader's verdict.** The argument holds. These ways round it were considered, and none was built.

| way | why it fails |
| --- | --- |
| the time since the store's last write | An image looks just like a machine that was off since it was taken |
| a new key for the first node when the cluster grows | It stops only vehicles that have heard of the change, and those are refused already |
| a cross-check with other regions, as for [CR3](CR3-a-lost-home-still-frees-a-confirmed-liar.md) | Every region is in the same image, and they agree |
| peers that call the node | They do, since it is their member. The case needs them all down or cut off |
| a counter in the machine's hardware | A virtual machine's goes back with its image, and a new machine has none |

## Ending it: small clusters stay small

No node can tell the two worlds apart, so the world in which the cluster grew is ruled out: `nodes add` refuses a cluster that has never had three nodes. Names are counted, and not nodes, so that a replacement is no growth,
and a cluster of three that has revoked one can be made whole.

| option | verdict |
| --- | --- |
| refuse always, and delete the guards above | Not chosen. Clusters that grew under earlier releases still need the guards. And the only way from one node to three would be a new cluster, which forgets every flag |
| **refuse unless the operator says that every backup of those machines is destroyed** | Chosen. The fault needs such a backup |

An operator who says so untruly, or who keeps an image from before an earlier release's growth, can still bring the fault about. docs/promises.md lists that among its assumptions, and the changelog has the step.
`test_a_cluster_of_one_or_two_stays_that_size` shows the refusal. At first it replaced the test that was expected to fail, but a second reader pointed out that such clusters still have the fault.
So `test_a_restored_first_machine_serves_no_vehicle_that_knows_only_of_it` stays, with its line in the README.

## Peers that call

The table above says that the case needs every peer down or cut off. That was wrong: on machines of their own, the restored node refused its running peers, whose keys its file lacks, and led until an operator came.
They now reach it as [messengers](AO5-returning-nodes-serve-from-before-a-vouch.md#fourth-fix-messengers), and a sole member whose disk had not been written for 3 s leaves them 1 s to do so.
`test_a_restored_first_machine_leads_nothing_while_a_node_that_it_never_knew_runs` shows it. Such a start of a cluster of one takes 1 s more.

What is left is now what the proof covers: no peer, no operator and no vehicle that knows of the growth can reach the node.
