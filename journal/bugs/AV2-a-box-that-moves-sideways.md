# AV2: a box that moves sideways is turned in scenes, and its honest witnesses are flagged

Found by a tester of the clients and connectors.

- **Promise:** honest vehicles whose sensors fit their model are not flagged (promise 5). An object's `heading` is that of its box, and only defaults to its velocity's (docs/file-formats.md). A box that is
  wider than it is long "is turned by a quarter, and covers the same ground", and a track's heading is the mean of the votes (docs/fusion.md).
- **How it shows:** four exact cars give the very same account of a reach stacker that drives east at 4 m/s with a container across it: class truck, heading 90, 8 m long and 12.2 m wide. Scenes show it verified with heading 90,
  12.2 m long and 8 m wide, which is other ground. After 9 s three of the four are flagged `altered`, and the truck is unverified from then on. The same happens to a 12.2 x 2.5 m load with heading 0 that moves east: scenes
  show it 2.5 m wide across its path, where it sweeps 12.2 m. At 30 degrees between box and course, the box is turned by those 30 degrees and nobody is flagged. It takes no fault, and shows every time, live and in `replay`.
- **Control:** at 1 m/s the box covers the right ground, stays verified, and nobody is flagged.
- **Cause:** above `kHeadingFromSpeedMps`, `update_heading` in src/service/tracker/tracks.cpp takes the heading from the velocity and marks it borne out, even if every witness gives another. `put_length_first` has turned a wide box's claim by a quarter, so
  it always lies across its velocity. The judge then holds each claim against that axis (`Lie::kTurned` in src/service/trust/findings.cpp), though no witness gave it.
- **To repeat:** four standing cars 15 m apart list each other, and that object 20 m to the side, at 10 Hz for 20 s. Read the scenes, and then `flags list`.

**Fix.** A vehicle's course gives its heading only if two witnesses, or its only one, don't give an axis that is over 14 degrees from it.

**Test.** `test_a_box_that_moves_sideways_keeps_its_ground` in `tests/live/test_stated_fields.py`.
