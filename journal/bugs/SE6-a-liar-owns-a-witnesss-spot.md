# SE6: a liar that once claimed a witness's spot can take it back

Found by a tester of JA12's fix. It was a regression: the program from before that fix passes.

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** A liar posed as a parked car for 1 s, before that car's radio came on. Eight seconds later it posed again, and invented a person. The car was one of two witnesses, and the liar went free.

**Cause, from reading.** `Tracker::take_spot` makes the first claimant the owner for 60 s, though it has since reported from another body. The owner displaces the established vehicle.

**Fix.** A claim to a spot lasts only as long as the spot was held, up to a minute. A liar that posed there for longer than the honest car has since been on the air can still return. It then sends what an honest car does whose spot was taken in a gap.

**Test.** `test_a_liar_that_once_claimed_a_witnesss_spot_cannot_take_it_back` in tests/live/test_open_sparing_fixes.py.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
