# H2: a node behind a firewall that rejects was taken for stopped

Found by a tester of 0.4.0. A leader was cut off by nftables `reject`, and went on answering a vehicle. Other scenes lacked that vehicle's pedestrian, unmarked.

**Cause.** A refused connection counted as proof that the process had ended. That excused the member from marking scenes, and spared a successor the wait for its
predecessor's last attestation. Any box on the way can refuse a connection.

**Fix.** The links no longer report a refusal as anything but a lost link. Silence is bounded by [the lease](E1-a-cut-off-node-answers-for-ever.md). A node that gets
SIGTERM stands in no more and sends a farewell, which holds for the epoch that it names and until the node asks for a lease again.

**Cost.** A killed process marks its regions' scenes, and their neighbours', for 8 s or until it is back. Its successor answers up to 100 ms later than it did.

**Tests.** `Scripted.AMemberThatDiesWithoutAWordMarksScenesForItsLeaseAndNoLonger`, and the refusing cuts of `TheLeadersScenesAreMarkedWhileAMemberAnswersANewcomerBeyondACut`. Cuts refuse in
three of ten random runs of the simulator. `ScenesAreWholeWhileAMemberIsKnownToHaveStopped` asked for the mistake itself, and now stops the member in good order.
