# JD2: a bus hides a walking person that it has just listed

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for FA2.

**Promise.** A liar is caught within 3 s (promise 5). FA2 excuses only a person that was never listed.

**How it showed,** in `replay` and once on a running node. A person walks along a standing bus, 4 m from its axis. The bus lists her for 5 s, past her nearest point, and then hides her. It is not flagged in the 7 s that follow.
A truck is not either, and both can hide a child who crosses just ahead.

**Control.** If she stands where the lie begins, the bus is caught.

**Cause,** from reading the code. `Mounting` learns only from objects that keep their place beside the vehicle, however long and well it lists the others.

**Fix.** It learns from all that the vehicle lists and another sees. What is closing in shows only where it was half a second ago, since a tracker may be carrying it on.

**Test.** `test_a_bus_answers_for_a_person_that_it_has_listed_nearer` in tests/live/test_open_verdict_fixes.py.
