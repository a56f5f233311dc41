# AU2: a vouch after a restore sends frame numbers back

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A cluster was once restored from a backup. A region then loses every disk, and the administrator vouches for it. Its frame numbers start again far below the last ones, and a vehicle that was served before takes no scene. The vouch exits with 0.

**Cause, from reading 0.7.0.** `leap_over` (replica/vouching.cpp) leaps over the epochs of earlier vouches, and knows of no restore.

**Fix.** It is not fixed.

**Test.** No test yet.
