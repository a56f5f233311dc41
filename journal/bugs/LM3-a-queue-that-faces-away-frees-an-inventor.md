# LM3: beside a queue that faces away, an inventor is never caught

Found by a tester of 0.7.0.

**How it shows.** One vehicle invents a person before six honest witnesses, beside some thirty cars that face away from her. It keeps its weight and is not flagged, for all of a lie of 20 s. With a dozen in the queue it is caught.

**Cause, as read.** As in [LM2](LM2-a-queue-that-faces-away-verifies-a-phantom.md): the queue fills the audience, so the six seldom look.

**Not fixed.**

**Test.** `test_an_inventor_beside_a_queue_is_caught` in tests/live/test_open_full_tables.py, which is expected to fail. Its control passes.
