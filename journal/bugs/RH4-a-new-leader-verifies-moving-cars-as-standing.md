# RH4: a new leader verifies moving cars as standing

Found by an independent tester of the core, who played the live tests' streets to a cluster whose leader changed. It breaks F1: a restart makes an answer wrong. It may be the cause of RF7.

**How it showed.** Cars pass at 50 km/h, 20 m apart. Four vehicles list them twice a second, with neither velocities nor ids. With one leader none is verified. After any change of leader, planned or not, every car in view is verified with a speed of 0 and an existence of 0.97.
Each such object stands for 0.4 s while its car drives on by over 5 m, and that repeats for 1.5 s, also in scenes that are no longer marked truncated. The velocity is not in `borne_out`.

**Cause,** from reading. `is_borne_out` withholds a track whose velocity's variance is large. A save has no such variance, and `restore_tracks` gives every track `has_velocity`, so the 0 that stood for "unknown" comes back as a known one.

**Fix.** A save lists the tracks whose velocity is only a guess (`guessed`, about a byte each), and they are restored with that doubt. 0.6.0 ignores the field, and its own saves lack it, so a takeover from or by it is as before.

**Tests.** The third of tests/live/test_open_changes_of_leader.py, and `AVelocityThatWasOnlyAGuessIsRestoredAsOne` in tests/tracker/tracker_test.cpp.
