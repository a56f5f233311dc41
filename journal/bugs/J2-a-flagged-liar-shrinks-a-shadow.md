# J2: a flagged liar shrinks a shadow

Found by a tester of 0.4.0.

**How it showed.** Honest cars gave no sizes. A flagged liar listed a bus as 2 m long, and got an honest car flagged and a real pedestrian refuted.

**Cause.** The reference took the mean of all sizes given, even if only vehicles without weight gave one.

**Fix.** Only witnesses' sizes count, and it takes two that agree. See [Doubt and hearsay](../doubt-and-hearsay.md).

**Test.** `test_one_vehicle_cannot_shrink_a_shadow` in `tests/live/test_doubt.py`.
