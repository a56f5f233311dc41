# E5: a disk from when the cluster had one node leads alone

Found by a tester of 0.4.0.

**How it showed.** A cluster grew from one node to five, and the first was restored from an early backup. It led every region at once, and its higher epoch wiped a confirmed flag.

**Cause.** In a larger roster, some other member of any quorum knows the newer one. A roster of one has no such witness.

**Fix.** A sole member that has restarted stands only once it has heard from the nodes that it would have invited. If its cluster file is as old as its disk, it
knows of none and does lead. So a sole member that hears of a newer roster also disowns its copy, which is kept aside, and raises the alarm if it had made commits meanwhile.

**Cost.** A region of one member does not restart while one of those nodes is down, as when it is listed and not yet deployed. `status` names them, and `vouch` overrides the wait.

**Tests.** In `tests/replica/old_copies_test.cpp`: `ADiskFromWhenItWasTheOnlyMember...` and `WhatSuchADiskLed...`.
