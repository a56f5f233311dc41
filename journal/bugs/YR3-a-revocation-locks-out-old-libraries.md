# YR3: once any node or operator is revoked, vehicles with a library before 0.4.0 get no scenes

Found by an independent tester. It comes from the second fix of [L8](L8-vehicles-trust-a-revoked-seed.md), which was made for [XO10](XO10-going-back-strands-upgraded-vehicles.md).

**Promise.** "Vehicles need no change" in the upgrade, and libraries are upgraded only after the nodes.

**How it showed.** There is no fault. The libraries of 0.1.0, 0.2.0 and 0.3.0 each get 30 scenes for 30 reports. After `revoke --operator` each gets none, from any node.
`nodes replace` does the same, and no command takes a revocation back. If a node was ever replaced before the upgrade, its last step, `publish`, locks them out. It showed in every run.

**Control.** With no revocation they are served, and the library of 0.4.0 is served either way. Nodes of **0.4.0** serve them all after the revocation.

**Cause.** `Answer::head_fields` puts `dismissals_mark` in the top four bits of the answer's flags, and `Gateway::seal` sets it for every client. 0.4.0 ignores those bits.
Earlier libraries read that byte as the boolean `stale`, and drop an answer in which it is above 1. `held` and `city` share the byte, and go only to a client that asked for them.

**Fix.** The mark goes only to a client that asks for `held`, as every library since 0.4.0 does.

**Test.** Both tests in `tests/live/test_old_libraries.py`. They need 0.3.0 and 0.4.0 in `HARBORLINE_RELEASED`.
