# L9: frames may go back after a run that could write nothing

Left over from [V5](V5-frames-go-back-on-a-bad-disk.md), which says what was considered.

- **How it shows:** a vehicle runs with its frame file, then on a disk that takes no change at all, and then with the file again. The third run takes a degraded scene whose frame is below the second run's.
- **Cause:** the second run can leave no sign, so the third takes the file to be complete.
- **First fix:** a gap that the disk can't take is noted in shared memory, and the next run moves it to the file. The note is lost if the machine or its container restarts.
  On two real nodes the third run was then given frame 268,435,478 after 272,629,795.
- **Fix:** that third run has the same disk as if there had been no second, so every run allows for an unknown one before the boot. A segment then begins with a scene that is not degraded, which only
  the newest leader makes. A deposed node falls silent when its lease of 8 s ends, so the rule lapses once the shared memory is 12 s old. A region of two members has no leases, and there it never lapses.
  A kernel that does not date `/dev/shm` shows only the machine's boot, and not a container's.
- **Tried and dropped:** counting the 12 s from the run's start. Three live tests failed, rightly: a program that started while its region had no quorum got no scenes at all.
- **Cost:** for 12 s after a boot, and always in a region of two members, a vehicle gets degraded scenes only of segments where it has had a trusted one in that run. `drive` and `fleet`
  can't run without their file, and are as before.
- **Tests:** `test_frames_do_not_go_back_after_a_run_that_left_no_trace` in tests/live/test_lone_nodes.py. In tests/client/restart_test.cpp, `FramesDoNotGoBackAfterARunThatLeftNoTrace`,
  `TakesDegradedScenesOnANewRoad...` and `ARunThatCouldWriteNothingLeavesTheNextAGap`.
