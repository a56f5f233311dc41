# EH1: two hiders refute a real person, and get its first witness flagged, before slow witnesses report

Found by trying the mirror image of [DC3](DC3-restarts-let-a-minority-flag-honest-witnesses.md).

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** There is no fault. People appear one by one before two hiders and an honest vehicle at 10 Hz, and five honest vehicles at 1 Hz. Each person was refuted until the five reported,
and the quick honest vehicle was flagged for phantoms within a minute. At 2 Hz people were still refuted.

**Cause.** Only verification waited for those that had yet to speak. The short phantom runs, each ended by the seconders, added up in the slow sum.

**Fix.** The misses must outnumber the sightings and those that have yet to speak. A phantom's run leaves nothing behind if two others list the object within 1.5 s.
Making that run wait, as a miss does, would let a phantom that flashes for one report go free, since its hearing never ends.

**Cost.** Among slow senders a phantom is refuted up to one interval later. The honest vehicle's trust still dips to 0.7 until they report.

**Test.** `TwoHidersNeitherRefuteAPersonNorDiscreditItsFirstWitness` in tests/region/hearing_test.cpp.
