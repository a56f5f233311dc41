# CN15: `limit_rate` is exceeded by up to a half

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A vehicle that reports 30 times a second, and asks for at most 20 scenes a second, gets 30.

**Cause, from reading 0.7.0.** `kSceneLeeway` is granted anew for each scene.

**Fix.** It is not fixed.

**Test.** No test yet.
