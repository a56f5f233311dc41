# OB8: `flags clear --segment` also clears a segment whose name differs in letter case

Found by a tester of the operator's tools. It takes a map with two such names.

**Promise.** `--segment` chooses only the flags that were raised on that segment (its help).

**How it showed.** A map has the segments `road-0` and `ROAD-0`, 2 km apart. `flags clear --segment ROAD-0` cleared two liars that were flagged on `road-0`, and exited with 0.

**Control.** If the far segment is named `ROAD-5`, nothing is cleared.

**Cause.** `FlagFilter::accepts` in `console/flag_filter.cpp` folds every field. That is right for makes and groups, but a map tells segments apart by their exact names.

**Test.** `test_clearing_one_segments_flags_spares_anothers`, in `tests/live/test_open_operators_records.py`.

**Fix.** Where a map has names that differ only in letter case, the name must be exact.
