# V5: frames went back after a restart on a full or read-only disk

Found by a tester of 0.4.0.

- **How it showed:** a vehicle restarted in reach of only a deposed leader, and was given 20 frames below its last.
- **Cause:** a failed write was ignored, a file that could only be read was passed over, and any open file was taken to know every earlier frame.
- **Fix:** a failed write or sync leaves a hole in the file, which needs no free space. After a hole or damage, a segment begins with a trusted scene until its frame has been kept again. The files in both default places are read, and one that can't be written leaves every segment in doubt.
- **Test:** `test_a_run_on_a_full_disk_is_served_and_leaves_the_next_a_gap` in tests/live/test_client_process.py, and the tests of gaps in tests/client/restart_test.cpp.

It costs a vehicle whose file has a gap 0.3 s at each start, and the degraded scenes of segments that it has not been trusted in since.

A run that can change nothing at all on its disk leaves no sign for a later run that can. Marking the file at every start, and unmarking it at a clean close,
would cover part of that. It was not built, since a vehicle that is simply switched off would then never get a degraded scene on a new road.
