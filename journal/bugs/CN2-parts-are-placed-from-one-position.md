# CN2: the parts of a list are all placed from one position

Found by a tester of the clients and connectors, after 0.7.0.

**How it showed.** A roadside unit has two cameras 30 m apart, and each sends its own message under one date. A person was 30 m off in all 50 scenes, unmarked.

**Cause.** `Parts::join` kept earlier parts' offsets and gave the list the last part's position. `Segments::join` had the same mistake for numbered parts, with the first part's position.

**Fix.** Both move each part's objects to the list's position, and `Parts` does so before it looks for objects that are listed again.

Sensors' shapes can't be moved in the same way, since a node casts a list's sector and shadows from one place. So a roadside unit whose parts are over 2 m apart claims no ground, and answers for its enrolled least range.
Plain `deny_nothing` was the first idea. It excuses the enrolled range too, so any hider could have had that by giving two positions. For the same reason a vehicle keeps its sector.

**Test.** tests/v2x/poles_test.cpp, for SDSMs and for CPMs with and without numbers. All six cases fail without the fix.

**Cost.** Such a unit is a witness to what it lists, but is not caught hiding beyond its enrolled least range. Each further part takes a few geodesic steps.
