# JA5: a hider lists a plank in the truck's place

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s.

**Cause.** Any unclassed box of about 1.4 m passed for the truck's end, whatever its height.

**Fix.** No end of a truck is far lower than a trailer's deck.

**Left.** A box at one end that is as high as a deck, or gives no height, still passes, since honest sensors list such ends.

**Test.** `test_a_plank_does_not_stand_for_a_truck` in tests/live/test_plain_lies.py.
