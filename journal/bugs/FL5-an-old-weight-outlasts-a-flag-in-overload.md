# FL5: in overload, a flagged vehicle kept its old weight for up to 1.2 s

Found by CI, in `test_at_three_times_its_capacity_a_node_refuses_stays_small_and_recovers_at_once`.

**The promise.** From 300 ms after a flag, no segment gives the vehicle its old weight.

**How it showed.** A node had a third of the CPU that it needed. Scenes that were not degraded showed a liar with its old trust and no flag, 0.37 to 1.24 s after its flag.
With 24 copies of the test running at once, that was so in 9 runs of 72, and in 3 of 72 on 80c963b.

**Cause,** from reading. The report that raises a flag casts its votes with the old stamp, and the flag's commit replaces that stamp. If the dossier is handed off in the same commit, it has gone before the round's stamps are gathered, so nothing replaces it.
The votes then stand until the vehicle's next report is overdue. That is 260 ms at 10 Hz, but over a second where reports are being dropped. The handoff was not confirmed by a trace.

**Fix.** The weight of a report that discredits its sender ends with the leader's present lease, which never runs from after the flag.

**Cost.** A slow sender that has just been flagged can show `null` trust until its next report.

**Test.** The same one, unchanged. It passed 96 runs of 96 under the same load. No test shows the bug at will.
