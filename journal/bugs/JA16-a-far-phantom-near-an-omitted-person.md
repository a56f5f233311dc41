# JA16: a far phantom near a person whom its sender omits is caught after 7.9 s

Found by a tester of 0.6.0.

**How it showed.** The phantom was 60 m from its sender, and 4.5 m from her.

**Cause.** Every sensor was allowed a tenth of the range as its error there.

**Fix.** One that never slips, and places things within 0.17 m, is not.

**What failed.** The same allowance takes such a phantom for the real person out of place, in a move too weak to convict. Taking that from exact sensors too flagged cameras that are exact about vehicles and misplace only people (tests/live/test_mixed_fleet.py).

**Left.** A noisier liar still takes 7.9 s.

**Test.** `test_a_far_phantom_does_not_pass_for_a_person_that_an_exact_sensor_omits` in tests/live/test_plain_lies.py.
