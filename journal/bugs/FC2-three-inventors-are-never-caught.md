# FC2: three vehicles that invent one object are never caught, however many deny it

Found by a tester of the core.

**The promise.** A vehicle that steadily invents an object is caught within 3 s, while two independent honest vehicles see the place clearly. Colluders can deceive only where they outnumber the honest witnesses.
docs/trust-method.md says that a sighting is refuted if two miss it in a good view and hold 60% of the weight. Here they hold 75%.

**How it showed.** There is no fault. In each of six streets, three parked vehicles of different groups invent a truck, a car or a pedestrian, before six honest ones with exact sensors.
None of the 18 was flagged in 20 s, in any run, with a boundary between them or without. The phantom was not verified. With two liars all 12 were flagged after 2.2 to 2.3 s, and so were all 18 when three hid a truck.

**Cause,** from reading. `refusal_of` returns 0 while `since_witnessed_s < kCorroboratedS`, and `looks.cpp` sets that to 0 whenever two others see the object, whatever number miss it. Each of three liars has two such others.
They keep their weight, and so can use every moment in which the honest votes are missing, as in [FC1](FC1-a-stall-and-distant-doubt-flag-an-honest-witness.md). The rule is in no document and no known issue.

**To repeat.** Use FC1's vehicles with no stall and no slow link, and read `flags list`.

**Fix.** It is one if the deniers outnumber all who list it, and their misses together pass a bar that rises with each seconder. What three had upheld for over 1.5 s is exempt until 4 s after, since
most of a real object's witnesses may lose it at once. Among nine honest vehicles, three to six liars are now flagged in 2.3 to 2.6 s.

The first deniers also taught their make that it misses such objects, which weakened every later vote. A sample now waits for those that have yet to speak.

**Limit.** A few poor views do not pass that bar. The deniers' votes must count, so slow senders beyond a link of 70 ms or more convict later, or not at all. The phantom is not verified there either.

**Tests.** `ThreeLiarsAreCaughtByFiveDeniers` and the test after it, in tests/region/hearing_test.cpp.
