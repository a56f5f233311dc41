# NA3: a person who steps out is refuted

Found by a review of 0.6.0.

**How it showed.** She was refuted for 0.3 s, while three of four vehicles' trackers were still confirming her.

**Cause.** A miss refuted a track from its first round.

**Fix.** A miss that is cast in a track's first 0.8 s refutes nothing, however long it then stands. The judge counts it as before.

**Test.** `test_a_person_is_not_refuted_before_other_trackers_could_confirm_her` in tests/live/test_able_deniers.py.
