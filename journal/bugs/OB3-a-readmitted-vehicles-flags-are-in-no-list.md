# OB3: the flags of a vehicle that was erased and rekeyed are in no list

Found by a tester of the operator's tools. It looks like KO2, and takes no loss of records.

**Promise.** If `rekey` admits an erased vehicle again, it still has its open flags (the help of `erase`). `flags list --held` lists the flags that wait for an operator (docs/runbook.md).

**How it showed.** A liar is flagged, erased and rekeyed. `dossier` says that it is held by `hider-1`. `flags list --vehicle hider` says "No flags." and exits with 0. An erasure holds every flag, so even a falsely flagged vehicle has no weight for good, and is in nobody's queue.

**Control.** With `revoke` in place of `erase`, the flag is listed.

**Cause.** `host::erasure_of` deletes the flag's whole record and its events, while `region::strip` keeps the flag in the dossier. Nothing writes a record again at the `rekey`.

**Test.** `test_a_liar_that_is_admitted_again_waits_among_the_held_flags`, in `tests/live/test_open_operators_tools.py`.

**Fix.** As in KO2, the list asks for the dossier of each vehicle that was erased and has a key again.
