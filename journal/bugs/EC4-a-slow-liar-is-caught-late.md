# EC4: a steady liar that reports once a second keeps its weight for 4 to 6 s

Found by a tester of the core. [BP1](BP1-a-moving-phantom-of-a-slow-sender.md) mentions the delay, but neither the promises' limits nor the known issues do.

**The promise.** A vehicle that steadily hides or invents an object is caught within 3 s. Senders at 1 to 5 Hz are understood.

**How it showed.** With no fault, a parked liar hides a truck 16 m off, or invents a pedestrian 11 m off, in every report. Four exact witnesses report at 10 Hz. These are the seconds from its first lie to its flag, in two runs on three nodes.

| the liar's rate | 10 Hz | 5 Hz | 2 Hz | 1.4 Hz | 1 Hz |
| --- | --- | --- | --- | --- | --- |
| hidden truck | 2.2, 2.3 | 2.3, 2.2 | 2.0, 2.0 | 2.9, 2.9 | 4.0, 4.1 |
| phantom pedestrian | 2.3, 2.2 | 2.2, 2.2 | 2.5, 2.5 | 3.6, 3.6 | 6.2, 5.2 |

**Cause,** from reading. A report stands for at most `kLongestStepS`, 0.5 s, as evidence against its sender (`Judge::judge`), while its votes keep their weight for its whole interval. The liar chooses its own rate.

**To repeat.** Set up the above, and let the liar send every tenth report.

**Fix.** A report stands for its sender's recent interval, the lesser of its last two gaps, up to 1 s. A run's first look still stands for 0.5 s at most.
For a vehicle that has never slipped, a phantom's run also counts the interval since its first sighting. Senders at 2 Hz and over are judged as before.

These are 138 honest hours of the simulator's town, with every vehicle at 1 Hz. The catches are within 3 s.

| | accused in ten minutes | hidden truck | moved car | phantom pedestrian |
| --- | --- | --- | --- | --- |
| before | 0.12% | 13% | 2% | 11% |
| every look stands for 1 s | 0.60% | 6% | 54% | 55% |
| the first stands for 0.5 s | 0.96% | 83% | 81% | 54% |
| and every phantom counts from its first sighting | 1.44% | 83% | 80% | 55% |

In the second, one miss passed for a long run, so every make's limits grew. The third was kept, with the fourth for vehicles that never slip.
With all senders at 1 to 5 Hz, flatland and validation accused 17 vehicles before and after, and their catches in 3 s rose by 3 to 18 points.

**Cost.** A fleet at 1 Hz is accused about as often as one at 10 Hz, where it was accused far less.

**Left.** At 1 Hz, a sensor that slips is convicted of a phantom by its fourth report, just over 3 s after its first. Three sightings are too few to tell from its ghosts.

**Tests.** tests/region/slow_liars_test.cpp. Its last test shows what is left, and is expected to fail.
