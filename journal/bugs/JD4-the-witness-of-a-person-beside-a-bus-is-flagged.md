# JD4: the one car that sees a person beside a bus is flagged

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for JA11.

**Promise.** Honest vehicles are seldom flagged (promise 5).

**How it showed,** in `replay` and once on a running node. A person steps off a bus. A car 6 m away lists her, and four that look along the bus lose her against its side. The car is flagged in 2.3 s, while scenes leave her unverified.
The reports are like those of JA11's liar, so this is a cost of that fix, which its entry does not record.

**Control.** If one of the four lists her too, nobody is accused.

**Cause,** from reading the code. `Visibility::weigh_votes` gives a spotless witness a full vote, though it has never been seen to detect a person, beside a vehicle or anywhere.

**Fix.** Witnesses keep their allowance unless her lister looks along the side as they do. One that does, and has a better sensor than theirs, sends the same reports as an inventor and is still flagged.

**Test.** `test_the_one_car_that_sees_a_person_beside_a_bus_is_not_accused` in tests/live/test_open_verdict_fixes.py.
