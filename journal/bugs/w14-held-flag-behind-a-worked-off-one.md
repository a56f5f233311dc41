# W14: a held flag could not be cleared once a later one was worked off

Found by a tester of 0.4.0.

**How it showed.** Clearing `bus-1` was refused, as it was not the latest. Clearing `bus-2` worked, but said that it had failed.

**Cause.** The holder wanted the serial of the latest flag ever raised. The command took the named flag's state for the order's outcome.

**Fix.** A clear must cover the open flags, and no others. An order that the holder carried out is a success.

**Test.** `AHeldFlagIsClearedBehindOneThatWasWorkedOff` in `tests/region/decisions_test.cpp`.
