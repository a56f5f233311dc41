# DC5: a hold lists a confirmed flag with no record as merely held

Found by a tester of the fixes of KO2 and OB3. 0.6.0 does not list such a flag at all.

**Promise.** `flags list` gives each flag's state (docs/console.md).

**How it showed.** A flag was confirmed, and its vehicle erased and rekeyed. The list said "confirmed". After `flags hold` it said "held", so the flag waits for a verdict again.

**Control.** With `revoke` in place of `erase`, it stays confirmed.

**Cause.** `add_subjects` in `console/ledger.cpp` makes the flag from the events that are left, and calls its state sure. `add_unrecorded` then skips it, though the dossier knows better.
From the code, the hold of `dossier --restore` does the same after a loss of records.

**Test.** `test_a_confirmed_flag_with_no_record_stays_confirmed` in `tests/live/test_odd_records.py`.

**Fix.** The state of a flag with no record always comes from its dossier.
