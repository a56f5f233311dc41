# WK2: nodes confirm writes to a folder that was removed

Found by a tester who played a week of plain use, after 0.7.0.

**How it showed.** A clean-up job removes `data` on every machine. The nodes went on confirming, and `status --wait` passed. After a power cut every record was gone.
The tester's script passed on 0.8.0 only because the operator's directory still had the flag's row. No region came back.

**Cause.** Writes and syncs to an open file succeed when it has no name, and nothing compared the two.

**Fix.** A `FileAnchor` remembers a file's device and inode. After each commit's sync, `Store` checks its four files, and the disk counts as failed if one is gone or is another.
The node then starts afresh, as from a blank or old disk. `RowFile` has every row in memory, so it writes them all anew, at the latest just before that start.

**Test.** tests/node/removed_store_test.cpp. All four cases fail without the fix.

**Cost.** Four `stat` calls for each commit. If most copies of a region are removed at once, it stops within seconds and needs a `vouch`, where a rolling restart might have saved it unnoticed. Its flags survive in the rows.

**Left.** A file that is written over in place keeps its inode, and is not noticed until the next start.
