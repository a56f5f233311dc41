# MK2: `drive` plays a line that states a default against the enrolment

A lead from a tester of the operator's tools.

**How it showed.** A roadside, thinned sender's lines said `"station":"vehicle"` or `"thinned":false`. `drive` played them as enrolled, and exited with 0.

**Cause.** The reader gave the same value for a field that was absent and for one that stated the default.

**Fix.** It notes which fields the first line gives, and `drive` compares those.

**A second lead** was that `drive` exits with 0 for a revoked vehicle. That stays: every report is sent and logged, which is how a revocation is tested, and a status of 1 means that the log lacks something. It gave no cause for the silence, and now names the vehicle.

**Tests.** `tests/live/test_recorded_enrolments.py`.
