# CC1: a slow link to the witnesses' holder gets an honest vehicle flagged

Found by a tester of the fixes for cuts. It is a case of [AC2](AC2-witnesses-whose-dossiers-are-out-of-reach.md) that the fix leaves open.

**The promise.** No fault gets an honest vehicle flagged, and colluders deceive only where they outnumber the honest witnesses.

**How it showed.** AC2's cast: five honest vehicles see a walker, two hide it, and four of the five have their home in a region 3 km away. The link between the two leaders is not cut.
It takes 550 ms towards the home, and nothing back. The four are answered with fresh scenes, and have no vote. The walker is **refuted**, and the fifth honest vehicle is
**flagged** for a phantom, in 2 runs of 2. With three inventors against five, their phantom is **verified**. A link of 460 ms each way with an uplink of 55 ms flags the honest vehicle too.
The scenes are fresh and not degraded. Most are marked truncated, and some have no mark.

**Controls.** With no delay, or with 450 ms, the walker is verified and nobody is flagged. With a cut, or with a round trip of over a second, it stays unverified and nobody is flagged.

**Cause,** from reading the code. `Region::take_stray` sends its receipt first, and then returns without a handoff if the stray is older than `kOldestReport`. That age includes the radio and every hop.
So the dossier never comes, while each receipt makes the origin forget the stranger. The receipt should mean that the vehicle itself keeps its dossier away, and here the link does.

**To repeat it.** AC2's script with a far home, with that delay in place of the cut.

**Fix.** A stray carries the time that it has spent between regions. Up to 500 ms of that, it gets both the receipt and the handoff, however old the report was when it set out. Beyond it, it gets neither,
so its vehicle counts as missing. Withholding the receipt by the whole age would have let a vehicle put a place in doubt by backdating its reports.

**Test.** `StrangersTest.NorDoesASlowLinkToTheirHolderLeaveThemOutOfTheCount`.
