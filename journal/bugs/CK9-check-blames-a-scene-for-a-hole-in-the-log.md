# CK9: `check` blames a scene for what a hole in the log hides

**Found** by a full run of CI, in `test_random_faults_break_no_promise[0]`: one object of 750,322 was "missing".

**Cause.** After a takeover, `drive`'s log lacked the new leader's first 0.7 s. A vehicle listed a person for the last time in that hole, and was answered by frame 40. The log began again with frame 48, 0.3 s later, when a sighting that nobody repeats has lapsed. `check` took that for the first scene that owed her. The log can't say whether frames 40 to 47 had her.

**Fix.** In a live log, an object is not called missing if neither its own segment nor the answering one has a scene from the report's arrival until 280 ms after its date. The feed gives one at least every 100 ms, so that is a hole. The failed run's log now passes.

**A first form** looked only at the answering segment, and only for 200 ms. A second reader showed that this could hide a breach. The reader confirmed the hole, and notes that frame 48 came at 299.4 ms, so the lapse is likely and not proven.

**Test.** `Promises.NorOneSightingThatMayHaveComeAndGoneInAHoleOfItsLog`, which failed without the fix. A shorter hole still shows the breach. `HoleInALiveLog` has the cases of [a later reader](fourth-reading-of-changed-tests.md), who found that a late report was excused with no hole.
