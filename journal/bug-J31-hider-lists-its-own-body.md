# J31: a hider that lists its own body is never caught

Found by a tester of 0.4.0.

**How it showed.** It gave its position 0.8 m out, and listed itself as another car. It kept its full weight.

**Cause, from reading.** The listed car takes the witnessed track, so a witnessed box lies over the sensor, which excuses every miss.

**Fix.** None yet.

**Test.** `test_a_hider_that_lists_its_own_body` in `tests/live/test_open_excuses.py`, expected to fail.
