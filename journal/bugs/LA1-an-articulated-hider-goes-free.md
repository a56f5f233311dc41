# LA1: an articulated hider goes free if witnesses list it in two parts

Found by a tester of 0.6.0.

**How it showed.** It was never caught in one layout of nine.

**Cause.** Where its own body was matched to the tractor, its trailer was taken for another vehicle over its sensor, and it answered for no miss.

**Fix.** A measured part of its own body, shorter than the length that it gives, does not blind it.

**Test.** `test_a_hiders_own_trailer_does_not_blind_it` in tests/live/test_plain_lies.py.
