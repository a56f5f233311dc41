# LM2: beside a queue that faces away, three liars get a phantom verified

Found by a tester of 0.7.0.

**How it shows.** Three vehicles invent a person whom six honest witnesses, about 30 m off, have in plain view. Some thirty honest cars queue nearer to her, with their backs to her. She is verified in unmarked scenes. With a dozen in the queue she is not. In some replays of 0.7.0 an honest witness was flagged too.

**Cause, as read.** `Backdrop` in fusion/backdrop.cpp has only the nearest vehicles, `kAudience` or a few more, look at a track in every report. It counts them whether or not they can see the place.

**Not fixed.**

**Test.** `test_three_liars_beside_a_queue_get_no_phantom_verified_before_six_witnesses` in tests/live/test_open_full_tables.py, which is expected to fail. Its control passes.
