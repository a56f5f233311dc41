# J14: those that list a lorry whole are flagged

Found by a tester of 0.4.0.

**How it showed.** Two of five cars listed it as tractor and trailer.

**Cause, from reading.** Parts that come first get a track each, and nothing spreads a whole box over two tracks, so it is called resized.

**Fix.** None yet.

**Test.** `test_a_lorry_that_some_list_in_parts` in `tests/live/test_open_honest.py`, expected to fail.
