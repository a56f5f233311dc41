# J53, RJ3: a verified object's guessed fields go out with no mark

**Found** by a review of the known issues. [A speed](J53-a-fast-car-shown-standing.md) or [a heading](RJ3-the-first-heading-stays.md) can be a wrong guess that no tracker could avoid, but it need not pass for a measurement.

**Cause.** Published CPMs dropped `borne_out`, and the library asked for it only if told to.

**Fix.** A CPM leaves out a verified object's velocity or heading unless it is borne out. A class or a size stays, with the lowest confidence, since a receiver that had neither would leave a truck no room. The library asks by default.

**Cost.** Half a byte for each object of each scene. A CPM has no velocity for a verified object whose witnesses give none, though the tracker's estimate may be good.

**Left.** Libraries up to 0.6.0 must still ask.

**Tests.** `AScenesCpm.PassesNoGuessOffAsAVerifiedObjectsField`, and tests/live/test_borne_out_clients.py.
