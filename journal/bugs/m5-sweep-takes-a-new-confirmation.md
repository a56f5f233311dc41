# M5: a clear by filters took a flag that had just been confirmed

Found by a tester of 0.4.0.

**How it showed.** A colleague's `flags confirm` returned while `flags clear --make` was under way, and the sweep cleared the flag.

**Cause.** The sweep turned its filter into ids, which then counted as named, and the order had no condition.

**Fix.** Each id keeps the state in which it was listed, and the holder checks it. See [W20](w20-decisions-at-the-holder.md).

**Test.** `AClearFromBeforeAConfirmationIsRefusedWhereverTheDossierHasGone` in `tests/region/decisions_test.cpp`.
