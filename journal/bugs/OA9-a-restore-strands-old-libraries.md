# OA9: a restore strands a vehicle whose library is from before 0.5.0

Found by a tester of 0.6.0. This is the verdict of a second reader, keys, from reading the script and the client of 0.4.0.

**How it showed.** Every node is lost, and the cluster is restored at the same addresses. A vehicle on the library of 0.4.0 gets no scene with its old file, even after a restart. One on 0.5.0 does.

**Cause.** That library seals to the node keys in its file, and learns others only from answers under such a key. It takes no notice that the authority signed.
So only a holder of an old node's secret key can answer it.

**Verdict.** For a cluster whose nodes exist already, no product can serve that file. `enlist` draws each node's key at random, deploying moves it to the node, and a backup has no key. The keys are lost with the nodes.

That no product at all could pass the script is too strong, since the script founds its cluster with today's program. Three designs would pass it:

- Keys in the backup. A backup would then let its reader pose as any node, and it is promised to have no key.
- Node keys derived from `authority.key`, and given to the new nodes. A restore would then revoke nothing, and an old node that returns would serve old trust as a member.
- The same, with the old key used only to steer vehicles to the new one. I see no broken promise in that, but it helps only nodes that are enlisted from now on, with files that are written from now on for a library from before 0.5.0.
  It also has nodes answer under revoked keys, which is a second protocol for old libraries. It was not built.

So the script asks the impossible of every released cluster, and a declined design of a new one. It stays a known issue.

**What is done.** `restore` says that such vehicles need new files, and `enrol` writes files that work.

**Tests.** `test_a_library_that_takes_no_notices_is_served_with_a_new_file` in `tests/live/test_after_a_restore.py`, and the expected failure in `tests/live/test_open_restores.py`.

## Could a restore give those vehicles files that work?

It was tried with the library of 0.4.0, by writing the vehicle's file again in its place just after the restore. The running program got no scene in 12 s, and was served once it was restarted.
That library reads its file once, in the client's constructor, and after that takes only datagrams that are sealed under a key from that file. So a restore has no way to reach a running one, even on its own machine.
What a restore could do is write the files, which `enrol --csv` does in one command, as the restore says. Somebody must still carry each to its vehicle and restart the program.
