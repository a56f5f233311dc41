# SE4: two people are one verified person again, if sigmas are cautious

Found by a tester of JD7's fix. It was a regression: the program from before that fix passes.

**Promise.** What only two vehicles report is never verified.

**How it showed.** [NA5](NA5-two-people-are-one-verified-person.md)'s street, with sigmas of 0.8 m, has one verified person in every scene. With 0.6 m, or with 1 m from one of the four, some scenes do.

**Cause, from reading.** `may_be_several` (tracker/fields.cpp) lets stated sigmas join sightings, though they lie steadily in two pairs.

**Fix.** The fix of JD7 is undone. A person whom one coarse sensor misplaces sends the same reports as two people, so she stays unverified.

**Test.** `test_two_people_are_not_one_verified_person_if_sigmas_are_cautious` in tests/live/test_open_sparing_fixes.py.
