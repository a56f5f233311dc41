# RG2: a salvage gives a cleared vehicle its flagged trust back

Found by a tester of the day's fixes to records. It is a regression, from the salvage of L5.

**Promise.** A clear gives a vehicle a newcomer's trust (docs/runbook.md), a restart never makes an answer wrong, and no fault gets an honest vehicle down-weighted (docs/promises.md).

**How it showed.** On five nodes the power fails during `flags hold`, when only the leader's disk has the hold. The four others start, and an operator clears the flag. `dossier` shows a trust of 0.9.
The old leader starts. The vehicle then has a trust of 0.2 with no flag, in every scene, until witnesses have agreed with it for some seconds. No disk was old, and no command mends it, since it has no flag to clear.

**Control.** If the old leader returns before the clear, the trust stays 0.9. So it does if the vehicle has reported between the clear and the return.

**Cause.** `region::absorb` spares the trust only if the dossier has more decisions than the salvage. The lost hold and the later clear are both the first. A clear also forgets when the vehicle was judged, so no rise is allowed for.

**Test.** `tests/live/test_open_salvage.py`.

**Fix.** The salvage carries its decisions' digests, and a decision is later if its digest is not among them. The test is now a plain one.
