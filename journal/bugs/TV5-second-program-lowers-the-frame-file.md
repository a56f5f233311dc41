# TV5: a second program lowers the frame file, and frames go back after a restart

Found by a tester of 0.4.0.

- **Promise:** frames keep rising across a vehicle's restarts. The frame file is meant to be shared by several programs.
- **How it showed:** two programs have one vehicle's credentials. The leader is dead, and its followers answer alone in turn. One program has frames from 276824065 on. The other is then answered from a lower block. The first restarts, and is given lower frames, such as 272629837.
- **How often:** 3 runs of 3.
- **Control:** with the second program open and silent, the same faults and restarts give only rising frames.
- **Cause:** `FrameFile` in src/vehicle/client/frame_file.cpp reads the file only as it opens, and `keep` overwrites a slot without comparing it with what is there now.
- **Fix:** `keep` reads the slot, and leaves a higher frame there.
- **Test:** `test_a_second_program_does_not_lower_the_frame_file` in tests/live/test_client_library.py.
