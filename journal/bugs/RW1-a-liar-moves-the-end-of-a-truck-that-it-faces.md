# RW1: a liar moves the end of a truck that it faces

Found by an independent tester, in the change for JH1, of which it is a regression. It takes no fault, and breaks promise 5 (B9).

**How it showed.** Four vehicles behind a truck list its near end, as a box of 4 m. A fifth among them drops that box, and lists one 8 or 13 m farther off. It is never flagged. Before JH1's change it was flagged in 2.2 s.

**Cause.** `may_be_the_rest` takes any end in line and within 19 m for the other end of the same truck. It does not ask which end the sensor faces.

**Fix.** The end that it lists must be no farther from its sensor than the one that it lacks.

**Test.** The first of tests/live/test_open_ends_of_trucks.py.
