# L9: frames may go back after a run that could write nothing

Left over from [V5](bug-V5-frames-go-back-on-a-bad-disk.md), which says what was considered. **Open.**

- **How it shows:** a vehicle runs with its frame file, then on a disk that takes no change at all, and then with the file again. The third run takes a degraded scene whose frame is below the second run's.
- **Cause:** the second run can leave no sign, so the third takes the file to be complete.
- **Test:** `FramesDoNotGoBackAfterARunThatCouldWriteNothing` in tests/client/open_bugs_test.cpp, expected to fail. It stands in for the bad disk with a client that has no file.
