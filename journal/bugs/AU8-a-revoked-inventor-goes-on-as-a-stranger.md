# AU8: a revoked inventor goes on as a stranger

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway's sender is flagged for a phantom, and revoked. It sends the same under a new station id. The phantom is then in every CPM, though four witnesses deny it.

**Cause, from reading 0.7.0.** Gateways take unbound senders by default, and such a sender's objects are never refuted. `unbound_senders = 0` shuts them all out.

**Fix.** It is not fixed.

**Test.** No test yet.
