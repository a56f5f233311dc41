# RK3: going back to 0.4.0 lowers the frames, so vehicles get no scenes

Found by a tester of the fixes.

**Promise.** The copies that the upgrade asks for let an operator go back, and vehicles need no change. A segment's frame numbers
only increase, and one never names two scenes.

**How it showed.** The steps of docs/deploying.md are followed there and back. While 0.5.0 runs, each node is restarted once, and a
vehicle gets frames of epoch 4. Back on 0.4.0, `status --wait` exits with 0, but frames are of epoch 2. The vehicle gets no scene for
150 reports, restarted or not, with either release's library, in every run. Deleting its `.frames` file mends it, which the steps
don't mention, and which every vehicle would need. With no change of leader under 0.5.0, the same frame numbers are given to other
scenes: a vehicle that had 0x2000006e got 0x2000000c after a restart.

**Control.** A vehicle that got no scene from 0.5.0 is served at once.

**0.4.0** has no such steps. The second symptom also shows on the way back to 0.3.0.

**Cause.** The copies hold each region's epoch, and frames are numbered from it. Putting them all back is the case of "every copy
old", and nothing raises the epochs past those that were used meanwhile. The test of the way back in `tests/live/test_upgrade.py`
compares only flags, and has no vehicle.

**Fix.** 0.4.0 can't be changed, but every restart of all its nodes raises each region's epoch, and `status --json` shows the epochs. The
steps now shut the vehicles out, note the highest epoch, and restart the old release until every region is past it. Only then are
vehicles let in, so none sees a number twice. A `vouch` is no help: a region that is served refuses it.

**Test.** `test_vehicles_are_served_after_going_back` in `tests/live/test_from_0_4_0.py` follows the steps. It needs the program of 0.4.0
in `HARBORLINE_RELEASED`.
