# W9: a stalled console said "Live" for 15 s

Found by a tester of 0.4.0.

**How it showed.** With the console's process paused, the page went on showing its last scene.

**Cause.** It learnt of trouble only when a request timed out.

**Fix.** A refresh that has taken 2.5 s raises the alert and takes the scene away. The request goes on, so a slow link still works.

**Test.** `test_a_stalled_console_is_not_live_well_before_its_requests_time_out` in `tests/live/test_console_page.py`.
