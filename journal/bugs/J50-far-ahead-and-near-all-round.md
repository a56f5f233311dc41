# J50: a car that sees far ahead and a short way all round is flagged

Found by a tester of 0.4.0.

**How it showed.** It truly claimed 20 m all round, listed what it saw ahead too, and was blamed for a lorry to its side.

**Cause.** `reach_of` widened the range and the field each without regard to the other.

**Fix.** Outside its claim, a vehicle answers only for a place that has farther confirmed sightings on both sides, at most 100 degrees apart. A sighting counts for
its mirror image too. That alone lost one liar in 50 of each of the scripts `false-range` and `false-field-of-view`. So a claim that has just been narrowed still holds as far
as the vehicle goes on seeing past it, and those scripts are caught as before.

**Test.** The two tests of a car that sees far ahead in `tests/live/test_sight.py`.
