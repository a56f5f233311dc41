# W20: a clear took a confirmed flag that it did not name

Found by a tester of 0.4.0.

**How it showed.** A second operator, whose cluster file lacked a node, ran `flags clear bus-2` and also cleared the confirmed `bus-1`.

**Cause.** A confirmation was only an event in the archive of whichever region held the dossier then. The command joined the archives
that answered, and decided from them what a clear might take. The holder knew only that a flag was held. M2, M5, W2 and W7 are other
ways for that view to be old or partial.

**Fix.** The dossier has each open flag's confirmation, a count of operators' decisions, and digests of the latest 16 (`trust/decisions.h`).
A clear lists the flags that it may take, how firm each was when the operator chose it, and the count. The holder refuses it if a flag is
unlisted or firmer, or the count has moved. So a late copy of a clear that timed out also yields to any decision made since. The command
still reads the ledger, but only the dossier can permit a clear.

**Data of 0.4.0.** Its confirmations are events in any region, and its dossiers may be parked or in transit. Sending each event to its
holder would need reliable delivery, and leave a time in which a flag looks unconfirmed. Instead, a held flag that was stored without the
field is *perhaps confirmed*. The holder refuses to clear it as a merely held one. The command lifts that only when every region has answered
and none has a confirmation, which is safe because no such event is made any more.

**Cost.** Each decision reads the dossier first, which is one more synced commit. A dossier grows by 2 bytes for each open flag, and by 8 for each digest.

**Tests.** `tests/region/decisions_test.cpp`, `tests/console/clearance_test.cpp`, `tests/live/test_decisions.py` and, for the upgrade, `tests/live/test_format.py`.
