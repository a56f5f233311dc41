# CN11: in a queue, the last vehicles' topics get no scenes

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** Of 128 vehicles in a queue, 14 to 67 got no scene on their topics, over a link that was under half used. The gateway calls itself healthy.

**Cause, from reading 0.7.0.** `send_waiting` (mqtt/session.cpp) drops the rest of a batch once the socket is full, and the same vehicles are always last.

**Fix.** It is not fixed.

**Test.** No test yet.
