# VF15: a hider that lists a long tram 240 m away is never flagged

Found by a tester of the gateway's fixes, after 0.6.0. It was a regression: 0.6.0 passes the same test.

**Promise.** A single-object liar is down-weighted within 3 s, and its own word is not enough for an excuse.

**How it showed.** A CPM sender hides a truck at 20 m, and lists a tram of 30 m that is 240 m off, where nobody can check it. It was not flagged in 7 s. With a tram of 24 m it is.

**Cause, from reading.** It came with VF5's fix. `allow_for_longer_objects` takes away all the ground beyond the endless line that such an object stands on, however far off it is, and whether or not anyone else sees it.

**Fix.** The object is taken to go on for at most 60 m each way, and only up to the first line of sight on which its sender lists something beyond it.

**Test.** `test_a_hider_that_lists_a_long_tram_far_away_is_flagged` in tests/live/test_open_gateway_long_objects.py.
