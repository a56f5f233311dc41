# JD7: one coarse witness leaves a real person unverified

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for NA5.

**Promise.** Three witnesses that see an object verify it (docs/architecture.md). It errs on the safe side.

**How it showed,** in `replay` and once on a running node. Three cars list a person. One puts her 0.8 m off, with a sigma of 1 m. She is unverified in every scene. With five witnesses, of which four have 0.7 m of noise for people, she is unverified in nine scenes of ten.

**Control.** At 0.3 m off, `replay` verifies her in every scene. On the node some scenes did not, which was not traced.

**Cause.** `may_be_several` (tracker/fields.cpp) goes by the region's median error for all objects, and not by each sighting's sigma.

**Fix.** Two sightings also lie together if their own errors cover the distance, by their sigmas as far as their profiles allow. With sigmas of 0.3 m that adds nothing, so [NA5](NA5-two-people-are-one-verified-person.md)'s two people stay unverified.

**Test.** `test_a_person_whom_three_see_within_their_sigmas_is_verified` in tests/live/test_open_verdict_fixes.py.
