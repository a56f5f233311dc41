# EC4: a steady liar that reports once a second keeps its weight for 4 to 6 s

Found by a tester of the core. [BP1](bug-BP1-a-moving-phantom-of-a-slow-sender.md) mentions the delay, but neither the promises' limits nor the known issues do.

**The promise.** A vehicle that steadily hides or invents an object is caught within 3 s. Senders at 1 to 5 Hz are understood.

**How it showed.** With no fault, a parked liar hides a truck 16 m off, or invents a pedestrian 11 m off, in every report. Four exact witnesses report at 10 Hz. These are the seconds from its first lie to its flag, in two runs on three nodes.

| the liar's rate | 10 Hz | 5 Hz | 2 Hz | 1.4 Hz | 1 Hz |
| --- | --- | --- | --- | --- | --- |
| hidden truck | 2.2, 2.3 | 2.3, 2.2 | 2.0, 2.0 | 2.9, 2.9 | 4.0, 4.1 |
| phantom pedestrian | 2.3, 2.2 | 2.2, 2.2 | 2.5, 2.5 | 3.6, 3.6 | 6.2, 5.2 |

**Cause,** from reading. A report stands for at most `kLongestStepS`, 0.5 s, as evidence against its sender (`Judge::judge`), while its votes keep their weight for its whole interval. The liar chooses its own rate.

**To repeat.** Set up the above, and let the liar send every tenth report.
