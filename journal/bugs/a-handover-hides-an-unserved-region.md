# A handover makes an unserved region look served

**How it showed.** `test_a_region_whose_frames_went_back_with_every_disk_is_not_called_served` failed in one run of four.

**A wrong guess.** It came with version 2 of the protocol, so we suspected a client of acknowledging frames that it drops. It does not.

**Cause.** The nodes' logs showed a handover 1.5 s before `status` asked. A new leader starts its count of reports in vain afresh, and waits 2 s for the sake of slow senders.

**Fix.** A leader whose scenes nobody has yet taken waits only 0.5 s, once one vehicle has sent five more reports. Twelve runs of twelve then passed.

**Test.** tests/host/uptake_test.cpp.
