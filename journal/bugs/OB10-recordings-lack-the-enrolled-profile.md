# OB10: a recording lacks the enrolled profile, so it is judged by other rules

Found by a tester of the operator's tools. It is open.

**Promise.** `record` writes live reports for `replay` and `calibrate`, which says whether promise 5 holds for a make (docs/calibration.md). docs/console.md lets a replay's flags differ, but names only the model and that all are admitted newcomers.

**How it showed.** A newcomer is enrolled with `--min-range-m 60`, claims a range of 5 m and lists nothing. The cluster down-weights it, and a replay of the whole recording does not.
With 30 vehicles of one make, the cluster flagged six such, and the replay none. `calibrate` and `prove` read the same lines, so they should miss those accusations too. No recording was long enough to show a wrong verdict of theirs.

**Control.** If it claims 60 m, both down-weight it.

**Cause.** `RecordedReport` has no `SensorProfile`, so the recorder, the archive and `prove`'s sample drop all five of its bounds. From the code, `records::append_report` also drops `follows_loss`, by which a gateway excuses a thinned sender's gaps.

**Test.** `test_a_recording_accuses_whom_the_cluster_accused`, in `tests/live/test_open_operators_records.py`, expected to fail.
