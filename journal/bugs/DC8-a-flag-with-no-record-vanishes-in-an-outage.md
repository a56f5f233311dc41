# DC8: a flag with no record leaves the lists while a region is silent

Found by a tester of the fixes of CA2 and KO2. 0.6.0 never lists such a flag.

**Promise.** While a region is silent, a flag's state may be `unknown`, with the old one in `last_known` (docs/console.md).

**How it showed.** A vehicle was erased and rekeyed, and its flag confirmed. Two of three nodes died, and the open console dropped its row. It did say that the list may be incomplete.
Before that, the row called the flag's place "off the map", though it is only not known.

**Control.** With `revoke` in place of `erase`, the row stays.

**Cause.** `join` and `checked_ledger` add flags with no record only if no region at all is silent.

**Test.** `test_a_confirmed_flag_is_listed_as_unknown_in_an_outage` in `tests/live/test_odd_records.py`.

**Fix.** The console keeps such a flag, as unknown. A command that starts during the outage lacks it, and says that its list is incomplete.
