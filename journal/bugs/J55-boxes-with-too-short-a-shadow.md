# J55: three honest boxes cast too short a shadow

Found by a tester of 0.4.0.

**How it showed.** A person was refuted behind a lorry with no class or size, behind a low lorry, and behind a group in one box.

**Cause.** The first was taken for a car, the second's length was discarded for its height, and the third was cut to 2 m.

**Fix.** Each casts the largest shadow that it may have. See [Doubt and hearsay](../doubt-and-hearsay.md).

**Test.** `test_a_person_behind_a_long_box_is_not_refuted` in `tests/live/test_doubt.py`.
