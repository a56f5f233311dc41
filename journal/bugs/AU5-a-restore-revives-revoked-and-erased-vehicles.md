# AU5: a restore revives revoked and erased vehicles

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** One vehicle is revoked and another erased after a backup, which is then restored in a new directory with no other option. The revoked key is served, and the erased name is in the `audit`. `restore` exits with 0, and names only the version of the cluster file that it went by.

**Cause, from reading 0.7.0.** Nothing that it was given tells of the later acts. It could refuse to go on without `--cluster` or an explicit waiver.

**Fix.** It is not fixed.

**Test.** No test yet.
