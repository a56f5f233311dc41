# LA2: one outage of 5 s makes later liars late

Found by a tester of 0.6.0. Open.

**How it showed.** Of 455 liars that began over 3 s after an outage, 12 were late. All hid a person, within 12 s of it.

**Cause.** Those that began to hide a person in the outage were not seen to drop her, and went free. Their misses raised the make's rate of missing people from 0.01 to 0.08, which slowed the next runs.

**A first attempt.** After 4 s a vehicle's last list was not recalled. Now a vehicle that is still where it was, after up to a minute, answers for the objects that are still where it listed them.

**Left.** The twelve are as late as before. By the script, most of those hiders set out during the outage, so none was ever heard to list her (G19). A camera that misses people sends the same.
Not learning from such misses would get real people refuted, and was not tried.

**Test.** `OutageOfFiveSeconds` in tests/fusion/open_disputes_test.cpp.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
