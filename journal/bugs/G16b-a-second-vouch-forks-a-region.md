# G16b: a second vouch outlasts the region's return, and a cut then forks the region

Found by the fault simulator with `--strain`, in 3 of 8,000 fresh seeds.

**The promise.** `vouch` never rolls back a region that is being served.

**How it showed.** An operator repeats a vouch just as the first takes effect. The region is served again and commits. Within the next second the node that was asked is cut off. It restarts the region from its own disk,
in a higher epoch, and the commits that the others have made since are lost.

**Cause.** A vouch waits a second to learn which disks are within reach, and only then looks whether the region has a leader. One that had come and gone from sight in between left no trace.

**Fix.** A node drops a waiting vouch once a leader that has committed in its own epoch, and is not stalled, sends it an Append.

**Test.** `OldCopies.ASecondVouchDoesNotOutlastTheRegionsReturn`.
