# W2: in an outage, the console's bulk Clear took a confirmed flag

Found by a tester of 0.4.0.

**How it showed.** The region with the confirmation was down, so a new console listed the flag as open, and cleared it with the rest.

**Cause.** Only that region's archive knew of the confirmation, and ticked flags counted as named.

**Fix.** The page says which state it showed, and the dossier knows better. See [W20](w20-decisions-at-the-holder.md). The list may still
show the flag as open, under its warning that a region is silent.

**Test.** `AConfirmedFlagIsSparedThoughTheLedgerLacksIt` in `tests/console/clearance_test.cpp`.
