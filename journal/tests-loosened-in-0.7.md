# The tests that 0.7.0 loosened

A review listed these as looser than in 0.6.0. Where the product can't meet the strict form, that form is now an expected failure, which fails the run once it holds.

| change | as strict? | what was done |
| --- | --- | --- |
| Instructions a report: 400,000 to 440,000, and 545,000 to 575,000 | No | The old limits are `owed` in `bench/instructions/limits.toml` |
| A follower's cut: from 11 s to 8.5 | The log was always read for only 8.5 s of the cut, and `tests/region/long_cut_test.cpp` has 14 s as an expected failure. But the test also stopped asking that the honest vehicle keeps its weight | `test_an_honest_vehicle_keeps_its_weight_while_a_follower_is_cut_off` is the old test, as an expected failure with a control |
| A phantom may be unverified instead of refuted, in two tests | No. The tests that demand `refuted` gained real people | Both old forms are in `tests/live/test_open_former_verdicts.py` |
| `HearingTest` waits 11 s instead of 2 | Yes, with its neighbour. That plays the old input, and demands `unverified` at 300 ms and `verified` a second later. Three colluders would send the same reports | Nothing |
| `check` excuses a sighting in a hole of a live log | No log can say what missing scenes held, and a replay has no such excuse. But the excused were counted nowhere | `check` counts and prints them, as `sightings_in_holes` |
| `check` excuses a phantom that honest ghosts second | Three groups that list one spot send the reports of a real thing. They are counted, but nothing limited the count | The floors allow no verified phantom on their seeds, seconded or not |
