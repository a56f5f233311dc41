# RG1: an archive that 0.6.0 began keeps old reports for good

Found by a tester of the day's fixes to records. It is a regression, from the fix of OF3.

**Promise.** `--max-days` and `--max-size` drop the oldest of an archive (docs/console.md), and an upgrade needs no step for an archive but a restart (docs/upgrading.md).

**How it showed.** 0.6.0 keeps an archive for 16 s of traffic. This release then keeps it with a `--max-days` of under a second. `archive holes` says that nothing is kept of the old time,
but `archive show --reports` still gives 6 s of named vehicles' reports from it. Every second watch stays, so up to half of an upgraded archive outlives its limit, and takes that room from `--max-size` for good.

**Control.** If this release began the archive, or 0.6.0 goes on keeping it, all of it is dropped.

**Cause.** `Archive::drop_first` moves the next watch's start past the blocks that it has just dropped. Only the watch's note remembers what its own blocks are filed under, and a watch of 0.6.0 has no note.
When its turn comes, `DELETE FROM blocks WHERE watch = ?` has the moved start, and finds none. Nothing looks for blocks without a watch.

**Test.** `tests/live/test_upgraded_archive.py`.

**Fix.** A watch that has no note is given one before its start is moved.
