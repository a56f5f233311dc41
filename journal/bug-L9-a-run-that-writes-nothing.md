# L9: frames may go back after a run that could write nothing

Left over from [V5](bug-V5-frames-go-back-on-a-bad-disk.md), which says what was considered. **Partly open.**

- **How it shows:** a vehicle runs with its frame file, then on a disk that takes no change at all, and then with the file again. The third run takes a degraded scene whose frame is below the second run's.
- **Cause:** the second run can leave no sign, so the third takes the file to be complete.
- **Fix:** a gap that the disk can't take is noted in shared memory, and the next run moves it to the file.
- **What is left:** the note is lost if the machine or its container restarts in between. The third run then has the same disk and input as if there had been no second, so only withholding every run's first degraded scenes would be safe, and that is what the file is there to avoid. It also takes a deposed node that is still answering, which ends 8 s after the second run's frame unless the region has only two members.
- **Test:** `ARunThatCouldWriteNothingLeavesTheNextAGap` in tests/client/restart_test.cpp. `FramesDoNotGoBackAfterARunThatCouldWriteNothing` in tests/client/open_bugs_test.cpp shows what is left, and is expected to fail.
