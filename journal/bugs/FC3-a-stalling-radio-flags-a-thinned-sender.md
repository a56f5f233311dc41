# FC3: a radio that stalls gets an honest thinned sender flagged and held

Found by a tester of the core, in trying to break [EC2](EC2-overload-flags-a-thinned-sender.md)'s fix. It is not new, and [EL1](EL1-reports-in-bunches-have-no-witnesses.md)'s fix is not its cause.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted.

**How it showed.** EC2's six parked vehicles with exact sensors report to one idle node. One or two are `thinned`, and list each standing object once a second. The radio holds all reports for a while, delivers them all, and soon stalls again.

| stalls | between them | the thinned vehicles, in about 40 s |
| --- | --- | --- |
| 700 to 800 ms | about 250 ms | all five in three runs were flagged for hiding, and held. The first flag came after 7 s |
| 600 to 900 ms | about 100 ms | two of three were flagged |
| 600 to 900 ms, or 1 to 2 s | about 500 ms, or 1 s | none |
| under 480 ms | about 30 ms | none |

Those with whole lists keep 0.9.

**Cause,** from reading. The first reports of each stall are over 500 ms old, and are refused as `kLate`. When stalls come about once a second, an object's listing is among them several times in a row, and `LostListings` excuses two.
EC2's excuse applies only to `Refusal::kOverloaded`. A hider can make its own reports late, so the same excuse would need a sign that others' were held up too.

**To repeat.** Set up the above with a relay that keeps the order, and read `flags list` after 40 s.

**Fix.** Late reports from three groups within 600 ms count as EC2's drops do. A sender that stalls alone still sends the same reports as a hider that lists its truck only in late ones, which is [J51](J51-thinned-list-on-a-lossy-link.md).

**Cost.** Three groups that send late reports can stop the runs of misses of a region's thinned senders.

**Test.** `ThinnedInAStall` in tests/region/thinned_overload_test.cpp, which failed without the fix.
