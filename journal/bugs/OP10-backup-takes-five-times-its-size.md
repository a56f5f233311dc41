# OP10: `backup` needs nearly five times its size in memory

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A backup of 56 MiB took 266 MiB, where three times its size is expected.

**Cause, from reading 0.7.0.** `write_backup` still holds the backup while it reads the file back.

**Fix.** It is not fixed.

**Test.** No test yet.
