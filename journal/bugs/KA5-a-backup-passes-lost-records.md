# KA5: a backup was called whole while records were lost

Found by a tester of 0.6.0.

**How it showed.** One region's disks were put back, so a dossier lacked its confirmed flag. `backup` exited with 0, and its restore showed no alarm.

**Cause.** Only a register's own mark of loss stopped a backup. Disks that go back together leave none.

**Fix.** The command compares every dossier with every region's records, by the nodes' own rule, and refuses if one lacks an open flag or a decision. It also refuses a dossier that is behind, unless an operator has vouched for its home. Such a file is not called whole, and its restore raises the alarm at that dossier's home, as does that of a file which 0.6.0 wrote.

The first rule also let pass a dossier with an open flag, or any vouch in the city. The tester's case then showed in 3 runs of 4, since a vouch for another region puts the flag back and leaves the alarm up.

Going by the nodes' alarm was not built. It comes up only some seconds after a start, and stays for a day after all is mended. Nor is every dossier that is behind refused, since the runbook's steps for copies of disks would then have an operator raise the trust of each.

**Cost.** The command decodes every flag twice more.

**Test.** `test_no_backup_is_taken_while_a_dossier_lacks_its_flag` in `tests/live/test_after_a_restore.py`. `tests/backup/losses_test.cpp` has the rule.
