# A vehicle that was erased and then rekeyed kept its evidence

It was a known issue of 0.6.0, found by reading.

**How it showed.** A restored cluster learnt of an erasure and a later rekeying together, and kept the vehicle's old evidence.

**Cause.** Nodes worked from the set of vehicles that are erased now.

**Fix.** They work from each vehicle's latest erasure. If it has been admitted again, only the records from before that go. Its dossier stays, with its last place, since stripping it could drop pairs that stand against it by now. A region notes each erasure that it has done, and does none twice, so a wrong clock on the authority's machine costs no later evidence.

**Cost.** That note is 8 bytes for each erased vehicle, where it was 8 in all. A leader of either release that finds the other's does the work once more.

**Test.** `test_a_late_erasure_takes_the_evidence_of_a_vehicle_that_was_rekeyed_since` in `tests/live/test_after_a_restore.py`.

## Its last place

A dossier that has not been judged since the erasure can have no later pair, so it is now stripped too. Its home waits 13 s for one that is away, after which it is in use.

The first version went by the erasure's own time alone. With the operator's clock an hour ahead, it stripped a driving liar every second, and `test_a_restore_keeps_the_evidence_from_after_an_erasure` failed.
A leader now takes no later time than that at which it begins.

**Test.** `test_a_vehicle_that_was_rekeyed_since_a_late_erasure_loses_its_places` in `tests/live/test_whole_erasures.py`.
