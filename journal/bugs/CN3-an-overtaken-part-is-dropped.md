# CN3: a part that the next list overtakes is dropped

Found by a tester of the clients and connectors, after 0.7.0. It is open.

**How it showed.** A sender's rear sensor gives its message 120 ms after the front one's, under the same date. Its objects were in no scene, unmarked, and the honest sender was flagged for hiding.

**Cause.** `Parts` can continue only the latest date, so `SenderTranslator::admits` takes the part for a copy.

**Fix.** None yet, and that of CN2 does not reach it. Two were thought through, and neither was built:

- Pass it on under its own date. A node then counts it as backdating, and the sender loses its weight.
- Move its objects on to the latest date, and join it to that list. That needs the last few dates' objects, to tell a part from a copy. With a lag of about 100 ms, one list would often get two rear parts and show a person twice.

**Test.** `OneThatTheNextListOvertakesIsPassedOn` in tests/v2x/overtaken_part_test.cpp is expected to fail.
