# RG3: a vouch loses a confirmed flag with no alarm, though the administrator's tool knew of it

Found by a tester of the day's fixes to records. It is what Z7's receipts leave out.

**Promise.** If an operator vouches for a disk that lacked commits, their loss "raises an alarm if any other node, or an administrator's tool, knew of them" (docs/promises.md).

**How it showed.** One of three nodes is down while two liars are flagged, and one flag is confirmed and listed. The other two die for good, and the first starts. From the same directory,
`vouch --all-stuck` says "served again" and exits with 0. `status` has no alarm, `flags list` is empty, and the confirmed liar has a trust of 0.9.

**Control.** If that node was up throughout, the flags stay.

**Cause.** `replica::news_in` takes any vouch for the operator's word on what is lost, and the new receipt then replaces the one that showed the loss. But the operator is never told that this disk lacks commits,
which the receipt proves. A member that returns with the same knowledge does raise the alarm.

**Test.** `tests/live/test_open_receipts.py`.

**Fix.** A receipt also names the version by which the region had all its flags and decisions, and a vouch for an earlier copy raises the alarm. Raising it for any lost round was not built: a console renews its receipts all the time and a standby is up to 3 s behind, so nearly every vouch would need a second.
A new leader knows only the last change before it, so a vouch that loses just that, in a region that has flags, raises the alarm too. The test is now a plain one.
