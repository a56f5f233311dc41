# JA11: a phantom person beside a bus goes free

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s. 0.5.0 caught it.

**Cause.** Every witness was allowed to lose a person against a vehicle's side, whether or not it ever did.

**Fix.** A witness that is never seen to err, and has lost no known person so, votes in full against one vehicle's word, if that vehicle claims to see her at a glancing angle too.
Without that condition, the one honest car that faced a real person was flagged (JD4). Scenes still refute nobody on such votes.

**Left.** Witnesses that slip keep the allowance, as do all against an inventor that faces the bus, and the phantom is then unverified and unpunished.

**Test.** `test_a_person_is_invented_beside_a_bus` in tests/live/test_plain_lies.py.
