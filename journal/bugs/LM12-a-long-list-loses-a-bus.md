# LM12: a long list loses a bus to its passengers

Found by an independent tester of 0.7.0's limits. It breaks D3 and B10.

**How it showed.** Six honest cars list a bus, two passengers at its middle, and 70 other people. Three or four were flagged for hiding the bus. With five passengers the bus could be in no scene at all.

**Cause.** Of a report with over 64 claims, `drop_heaps` kept the first two in each 0.8 m square, whatever their class. The judge took the bus that it dropped for one that was omitted.

**Fix.** Each family is counted apart. What is dropped then always has two like sightings of its own report in its square, which stand for it. A square keeps at most eight sightings, and not two.

**Test.** `LosesAHeapOfPeopleAndKeepsTheBusThatTheyStandIn` in tests/tracker/tracker_test.cpp, which failed before the fix.
The street was also replayed 36 times, with 2, 5 or 10 passengers and 5 or 20 cm of noise. Before this fix and [LM1](LM1-people-at-its-door-erase-a-bus.md)'s, 16 runs flagged honest cars and 15 had scenes without the bus. With both, none did either.

**Cost.** None that was seen. On the seeds of [QR1](QR1-a-takeover-refutes-a-real-person.md), every figure stayed the same. A report that is all heaps may keep four times as many sightings, and its time was not measured.
