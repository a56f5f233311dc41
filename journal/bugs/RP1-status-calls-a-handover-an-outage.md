# RP1: `status` calls a region unserved while it changes hands

Found by CI, where `test_a_power_cut_leaves_one_node_off_and_another_with_an_old_disk[9]` once saw a segment with no leader, 3 s after the restart.

**The wrong guess** was that the recovery by slices, which is new since 0.6.0, had a long tail. The test's steps were run twelve times for each cell below, on a busy machine, with `status` asked ten times a second for 6 s.
Each cell has the time until every region was led, and the runs in which a later `status` named a region with no leader.

| a sync takes, on average | 0.6.0 | before the fix |
| --- | --- | --- |
| under 1 ms | 0.27 to 0.39 s, 0 | 0.26 to 0.36 s, 0 |
| 10 ms | 0.42 to 0.71 s, 6 | 0.52 to 0.79 s, 3 |
| 30 ms | 0.80 to 1.19 s, 10 | 0.90 to 1.10 s, 11 |
| 80 ms | 2.07 to 2.70 s, 12 | 2.03 to 2.77 s, 9 |

**Cause.** Recovery is as it was, and every region returned. The newest disk leads first, and hands the region to its preferred node once that is steady, 2.2 to 5.8 s after the start.
A handover takes three syncs, and nodes answer `status` at different moments, so one look could find no leader. It then told the operator that the region was not served, and suggested a `vouch`.
CI's own run left no logs, so that it failed in this way is an inference.

**Fix.** A survey already asked again for about a second to tell a quiet link from a cut. It now does so too while a region has no leader, though a majority of its members has recovered and is in touch.
A region that has yet to recover from a restart, or has no such majority, is reported at once, as before.

**Cost.** `status` takes up to 1.3 s longer while such a majority can't serve, as when all of its disks hang.

**Tests.** `tests/live/test_status_in_handovers.py`, which failed in 8 runs of 8 without the fix, and `SurveyTest.TellsAHandoverFromAnOutage`.

With the fix, no later `status` named a region with no leader in any run at 10, 30 or 80 ms.
