# OB10: a recording lacks the enrolled profile, so it is judged by other rules

Found by a tester of the operator's tools.

**Promise.** `record` writes live reports for `replay` and `calibrate`, which says whether promise 5 holds for a make (docs/calibration.md). docs/console.md lets a replay's flags differ, but names only the model and that all are admitted newcomers.

**How it showed.** A newcomer is enrolled with `--min-range-m 60`, claims a range of 5 m and lists nothing. The cluster down-weights it, and a replay of the whole recording does not.
With 30 vehicles of one make, the cluster flagged six such, and the replay none. `calibrate` and `prove` read the same lines, so they should miss those accusations too. No recording was long enough to show a wrong verdict of theirs.

**Control.** If it claims 60 m, both down-weight it.

**Cause.** `RecordedReport` had no `SensorProfile`, so the recorder, the archive and `prove`'s sample dropped all five of its bounds. From the code, `records::append_report` also dropped `follows_loss`, by which a gateway excuses a thinned sender's gaps.

**Fix.** A line has `enrolled_profile`, where that is not the default, and `follows_loss`. The recorder, the archive, `convert` and `prove`'s sample keep the profile, and `replay` and `drive` enrol by it. A gateway's word that a sector is partial was lost in the same way, and now travels in the feed, the archive and the sample.

**Cost.** A block of the archive gets a last, optional part if a sender in it has such a profile or sector. At first 0.6.0 could not read such a block, so that part now lies in a frame that zstd skips.

**Tests.** `test_a_recording_accuses_whom_the_cluster_accused`, in `tests/live/test_open_operators_records.py`; `KeepTheEnrolledProfileAndAGatewaysWordOfLoss`, in `tests/records/report_file_test.cpp`; `KeepsEachReportsProfileAndItsGatewaysWord`, in `tests/incidents/archive_test.cpp`.
