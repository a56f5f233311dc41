# LA2: one outage of 5 s makes later liars late

Found by a tester of 0.6.0.

**How it showed.** Of 455 liars that began over 3 s after an outage, 12 were late. All hid a person, within 12 s of it.

**Cause.** After 4 s a vehicle's last list was not recalled. So those that began to hide a person in the outage were not seen to drop her, and went free. Their misses raised the make's rate of missing people from 0.01 to 0.08, which slowed the next runs.

**Fix.** A vehicle that is still where it was, after up to a minute, answers for the objects that are still where it listed them.

**Left.** One that has moved is judged as if it had never listed the person (G19).

**Test.** `OutageOfFiveSeconds` in tests/fusion/open_disputes_test.cpp.
