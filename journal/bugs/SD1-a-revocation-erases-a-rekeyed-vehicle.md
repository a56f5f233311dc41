# SD1: a revocation erases a vehicle that was admitted again

Found by a tester of KA4's fix. It is a regression: 0.6.0 passes the same test.

**Promise.** A revoked vehicle's record stays (docs/runbook.md). No promise depends on the time of day (docs/promises.md).

**How it showed.** A vehicle was erased from a machine whose clock was 2 s ahead, and rekeyed at once by the right time. It then hid a truck, and its flag was confirmed.
After a plain `revoke --vehicle`, `flags list` no longer had the flag. It showed in 3 runs of 3.

In single further runs, its name had also left the cluster file, the `audit` and the witnesses of another flag. The evidence is at first only hidden, and another `rekey` shows it again. A backup and its restore destroy it.

**Control.** With the right clock, the flag and its witnesses stay.

**Cause.** `erased_in` in `cluster/revocations.cpp` lets a rekeying end an erasure only if its time is later, also where one file has both in order.
The vehicle then counts as admitted only while it has a key, so a revocation brings the erasure back.

**Fix.** Within one history, the order of versions decides again. Times are compared only in a join, between an erasure and a rekeying that knew nothing of each other.

**Test.** `test_revoking_a_rekeyed_vehicle_keeps_the_evidence_against_it` in `tests/live/test_later_acts.py`.
