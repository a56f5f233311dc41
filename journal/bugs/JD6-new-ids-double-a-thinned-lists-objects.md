# JD6: a thinned sender's new ids double its objects

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for FA6.

**Promise.** A sender's `id` is only a hint (docs/file-formats.md).

**How it showed,** in `replay` and once on a running node. Four honest thinned senders with 0.6 m of noise, which they declare, renumber their tracks every 3 s. Of 135 scenes, 109 have more objects than the street.

**Control.** With steady ids, under a fifth do.

**Cause,** from reading the code. `Associator::is_listed_apart` splits two sightings that are 1.1 m apart, whatever their sigmas, and even within one car's box.

**Fix.** The new sighting's box must be clear both of the last one and of the track, since real neighbours have room for each other. Asking only for a width between the two sightings was not enough.

**Test.** `test_new_ids_in_thinned_lists_double_no_object` in tests/live/test_open_verdict_fixes.py.
