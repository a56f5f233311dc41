# FA8: a real barrier that one make lists is refuted

Found by a review of 0.6.0.

**How it showed.** A barrier of 4 m with no class was refuted, and its lister held. If most listed it, the rest were flagged for hiding it.

**Cause.** Anything with no class was a vehicle from 2.7 m.

**Fix.** What stands, has no class, and is under 0.9 m wide is clutter at any length. Nothing that stands and has no class is refuted. A container has a truck's shape, so its lone lister can still be flagged.

**Test.** `test_a_barrier_that_some_makes_list_is_no_lie` in tests/live/test_able_deniers.py.

**The container.** With makes enrolled, its lister's run waits unless two of its own make are near, as for [a person at night](NA1-a-person-at-night.md). Waiting whatever the makes was tried, and freed the unclassed phantom lorries of four tests.
With no makes those are the same reports (tests/live/test_identical_recordings.py), so that lister is still flagged.
