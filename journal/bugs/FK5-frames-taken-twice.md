# FK5: a restarted vehicle took an epoch's frames a second time

Found by a run of 0.7.0's whole live suite, in which `test_a_region_whose_frames_went_back_with_every_disk_is_not_called_served` failed.

- **How it showed:** every disk was put back, and the region reached epoch 4 again. The restarted vehicles took frames 2 to 260 of that epoch as fresh, though they had had those numbers before.
- **Cause:** the library was at fault. It kept only the first frame of each source, because one source's numbers rise by themselves. That holds only while no epoch is led twice. So the next run refused frame 1 and took frame 2.
- **Fix:** as a client or a fleet ends, it also keeps each segment's last frame.
- **Tests:** `ClientRestart.DeliversNoFrameTwiceFromARegionThatUsesItsNumbersAgain`, and two live tests in test_client_restart.py, on one node, whose epochs are certain:
  `test_an_old_disk_that_reaches_the_same_epoch_gives_no_frame_twice` and `test_nor_does_it_to_a_second_drive`. All three failed without the fix.
- **Cost:** closing a client takes one write for each segment that it has had scenes of, and a sync. It waits for a hung disk. Vehicles of a region that reaches its lost epoch again get no scene until its counter has passed theirs,
  as was already so for a lower epoch.
- **Still open:** a program that crashes has kept only the first frame. `test_nor_does_it_to_a_program_that_crashed` is expected to fail. It takes a crash and the loss of every disk together, and the second is outside the promises' assumptions.
  Two remedies were rejected on paper. Keeping every frame puts a write before each scene, and a slow disk would then make scenes late. Keeping a number ahead of the last would withhold scenes after every ordinary crash.
