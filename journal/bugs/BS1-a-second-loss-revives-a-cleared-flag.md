# BS1: a second accepted loss revives a cleared flag, and shuts out a lost one

Found by reading the fix of [XO2](XO2-a-lost-dossier-reuses-flag-ids.md). It was shown on the dossier's code, and not on real nodes.

- **How it showed:** a dossier skips serials after a loss, is flagged, is cleared, and skips again. A copy from before the clear then brings the flag back. A copy from before the first loss is
  taken to have only closed flags, so its open one is dropped. Even after one loss, a flag that had returned and been cleared came back with the next copy.
- **Cause:** a dossier kept one range of skipped serials. A second loss moved it, and a merge never narrowed it.
- **Fix:** it keeps each range. After a merge, only the serials that neither copy knew of are still unknown.
- **Tests:** `ASecondLossRevivesNoClearedFlagAndShutsOutNoLostOne` and `ALostCopysFlagThatReturnedAndWasClearedStaysCleared` in tests/trust/flags_test.cpp.
