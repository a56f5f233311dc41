# JD7: one coarse witness leaves a real person unverified

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for NA5.

**Promise.** Three witnesses that see an object verify it (docs/architecture.md). It errs on the safe side.

**How it showed,** in `replay` and once on a running node. Three cars list a person. One puts her 0.8 m off, with a sigma of 1 m. She is unverified in every scene. With five witnesses, of which four have 0.7 m of noise for people, she is unverified in nine scenes of ten.

**Control.** At 0.3 m off, `replay` verifies her in every scene. On the node some scenes did not, which was not traced.

**Cause.** `may_be_several` (tracker/fields.cpp) goes by the region's median error for all objects, and not by each sighting's sigma.

**Fix of the noise.** A witness's offset is now a running mean over about five rounds, in which noise cancels and a neighbour doesn't. With two of three witnesses at 0.4 m of noise, she is verified in over 90% of scenes, where it was 31%
(`test_noise_makes_no_several_people_of_one` in tests/live/test_parties.py).

**A steady error has no fix.** `test_a_person_whom_one_of_three_steadily_misplaces_passes_for_two_and_is_unverified` builds both streets, and their recordings are equal. Going by the stated sigmas was tried, and verified two people as one ([SE4](SE4-cautious-sigmas-verify-two-people-as-one.md)), so it was undone.
Two people, whom two vehicles and one list, would send the same reports ([NA5](NA5-two-people-are-one-verified-person.md)).

**Test.** `test_a_person_whom_three_see_within_their_sigmas_is_verified` in tests/live/test_open_verdict_fixes.py, expected to fail.
