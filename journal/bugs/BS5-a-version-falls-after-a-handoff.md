# BS5: a vehicle's version falls just after a handoff

Found by the fault simulator, in seed 1150. It comes from the fix of YC1, and was not shown on real nodes.

- **How it showed:** a segment showed a liar at version 3 with a trust of 0.5, and five frames later at version 2 with 0.6.
- **Cause:** a new holder took over the vehicle's votes with the stamp that came with the dossier. Its next report was weighed by the stamp that this region had committed, which was older.
- **Fix:** the votes are taken over with the committed stamp too.
- **Test:** `Faults.PromisesHoldInSeedsFrom1000`, which has that seed.
