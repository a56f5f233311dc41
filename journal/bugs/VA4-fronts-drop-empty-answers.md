# VA4: fronts drop answers that have no objects

**Found** by a tester of the library. In a crowd under `limit_rate`, 39 to 53% of requests were answered.

**Cause.** A front let go of a frame of which it had passed on only the head, though its leader built the next ones on it.

**Fix.** A frame that came from another node is kept for as long as any base is.

**Test.** `FewScenes.AFrontThatPassesOnOnlyHeadsKeepsWhatItsLeaderBuildsOn`.
