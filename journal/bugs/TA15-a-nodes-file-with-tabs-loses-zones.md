# TA15: a nodes file with tabs lost its zones

Found by a tester of 0.6.0.

**How it showed.** With the manual's headings and tabs, `init` founded a cluster with no zones. Spaces did the same.

**Cause.** The header was split into words, so "metrics port" was two columns.

**Fix.** Tabs part cells as commas do, unless a line has been lined up with several. Among words, a heading of two is one.

**Test.** `KeepsItsZonesWhateverPartsTheCells` in `tests/admin/lists_test.cpp`.
