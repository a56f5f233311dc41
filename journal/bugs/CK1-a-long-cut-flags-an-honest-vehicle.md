# CK1: a follower that is cut off for over 10 s gets an honest vehicle flagged

Found by making the test of [XC4](XC4-witnesses-cut-off-with-a-follower.md) go on until its cut healed. It had stopped 8.5 s into the cut. It is open.

**The promise.** Cutting a node off may delay answers, but never makes one wrong.

**How it showed,** on three real nodes. A follower is cut off with four of five honest vehicles. A walker comes, and two others hide her. The fifth has null trust from 4 s into the cut. At 10.6 s it is flagged for a phantom,
and it is still at 0.2 after the four have come back and verified her. With a cut of 8.5 s it is not flagged, and has its weight back 0.3 s after the cut. Across a boundary, a cut of 28 s flags nobody.

**Cause.** `Coverage` takes a silent witness off its roll after 10 s, and `Leadership::watch_members` stops noting the cut after 8 s. The run then counts as a lie that has outlasted the doubt.

**Why it is not mended.** A dead follower, and four cars that park, send the same. To wait for as long as the member is away would stop flags for that long round every few cars that park ([YC2](YC2-a-parking-car-stops-the-judge.md)),
and their discs soon cover the region. What could work, and was not tried: a run that reached its limit in doubt keeps null trust until a witness that came later denies it too. That would also serve [DE2](DE2-a-radios-outage-flags-the-one-that-is-still-heard.md).

**Test.** `LongCut.GetsNoHonestVehicleFlagged` is expected to fail, though it notes the cut throughout.

The false flags that were left here have since been ended by [one rule](../doubt-ends-by-evidence.md), and their expected failures are plain tests.
