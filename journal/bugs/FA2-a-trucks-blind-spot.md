# FA2: a cyclist below two trucks' sensors is refuted

Found by a review of 0.6.0.

**How it showed.** She was refuted in every scene, and her witness was flagged and held. A truck that she rode up to was flagged for hiding her.

**Cause.** Only roadside sensors had a blind circle.

**Fix.** A vehicle has one too, for what is over about 15° below its roof. It narrows as the vehicle lists things farther down that keep their place beside it, and is kept in the dossier's field for a pole's circle.
So a truck can hide a person within about 6 m that it has never listed, as an honest one would.

**Test.** `test_a_cyclist_between_two_large_vehicles_is_not_refuted` in tests/live/test_able_deniers.py.
