# J1: a person behind a tram is refuted

Found by a tester of 0.4.0.

**How it showed.** Three cars that a 40 m tram blinded refuted a real pedestrian, and the one that saw her was flagged.

**Cause.** Every box was cut to 22 m before it cast a shadow.

**Fix.** A box that two witnesses measure is never cut. See [Doubt and hearsay](../doubt-and-hearsay.md).

**Test.** `test_a_person_behind_a_long_box_is_not_refuted` in `tests/live/test_doubt.py`.
