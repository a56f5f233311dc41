# E10, M11: `vouch` passes over the newest copy, or rolls back a served region

Found by two testers of 0.4.0.

**How it showed.** With the newest copy on a full disk, a vouch took a standby's. With one node cut off, a vouch that four members had refused went on to that node. Each lost a confirmed flag with no alarm.

**Cause.** Members with failed disks were left out before versions were compared. The command offered the vouch to one node after another until one took it.

**Fix.** A member whose disk has failed sends its copy from memory, and the vouch is dropped if that has not come. The command refuses a region that is served, and
one with a member that can't read its disk. It asks only the node with the newest copy. A newer copy that was out of the operator's reach
[raises the alarm when it returns](H3-E2-last-copy-erased-unseen.md).

**Tests.** `tests/live/test_vouching.py`, and `AVouchTakesTheNewestCopy...` and `ACopyThatAVouchPassedOver...` in `tests/replica/old_copies_test.cpp`.
