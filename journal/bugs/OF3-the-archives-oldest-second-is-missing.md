# OF3: an archive at its limit lacks its oldest second, and marks no hole

Found by a tester of the operator's tools.

**Promise.** Any time for which the archive may lack something is a hole, and `show` exits with 1 if one touches what was asked for (docs/console.md).

**How it showed.** An archive has reached `--max-days`, and one node is paused, even a drained one. `archive holes` says from when it runs, and lists no hole. `archive show` of the first 0.9 s of that gives no report and no scene, and exits with 0.

**Control.** With nothing dropped, that time is there.

**Cause.** `keep_archive` in `console/archivist.cpp` ends a watch before its survey, and takes what was gathered after it. A silent node makes a survey last a second, so the watch's blocks hold that much of the next watch's time.
`Archive::drop_until` deletes blocks and holes by their watch, and `extent` and `holes` then call all of the next one kept. From the code, `--max-size` does the same, and a hole that reaches into the next watch is dropped too.

**Test.** `test_an_archive_at_its_limit_has_the_first_second_that_it_claims`, in `tests/live/test_operators_variants.py`, failed without the fix.

**Fix.** Dropping a watch moves the start of the next to the end of the dropped blocks, and a hole that reaches beyond its watch stays. `AnArchive.DoesNotClaimTheTimeThatWentWithADroppedWatchAndKeepsItsLongHoles` shows both.
A new table, `notes`, which 0.6.0 ignores, remembers under which time a moved watch's blocks are filed.

That test was seen to fail with either part undone: the moved start, and the hole that stays.
