# UP6: the way back to 0.7.0 can undo a withdrawal that has an end

Found by a tester of 0.8.0.

**Promise.** `withdraw` ends pseudonyms for good (docs/standard-messages.md), and going back before `upgrade` loses nothing (docs/upgrading.md).

**How it showed.** Before `upgrade`, a vehicle's pseudonyms are withdrawn with `ends` two seconds ahead. The cluster goes back to 0.7.0, and the end passes, so the vehicle is out. Then 0.7.0's `bind` is given the fleet's usual list, and the vehicle has weight again through its gateway. Pseudonyms that were withdrawn at once stay out.

**Cause.** `Ledger::withdraw` in `src/tools/binding/ledger.cpp` enters a pseudonym in the table `withdrawn` only if its end has passed. An end in the future is only in `ends`, which 0.7.0 does not read, so its `bind` takes the list's expiry for an extension.

**Fix.** Two triggers in the ledger's file, which 0.7.0 obeys, refuse an extension past a pseudonym's end and cut a first binding short at it. Entering the pseudonym in `withdrawn` was rejected, since a merge of ledgers and this release's `bind` take that for an end at once.

**Test.** `test_the_last_releases_bind_revives_no_pseudonym_that_was_given_an_end` in `tests/live/test_open_way_back.py`, which fails without the fix.

**Cost.** One more look-up for each binding that is entered.
