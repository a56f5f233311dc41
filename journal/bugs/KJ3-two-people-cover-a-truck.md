# KJ3: an honest vehicle is flagged for a truck that two people cover between them

Found by a tester of the judge's last fixes. It is what the fix of [GJ1](GJ1-a-real-person-in-front-of-the-sensor.md) leaves, and a regression: 0.4.0 flags nobody.

**The promise.** Honest vehicles whose sensors fit their model are not flagged.

**How it showed.** There is no fault. The scene is GJ1's, but two people stand side by side before the car, and each covers half of the truck. The car lists both. It was flagged for a hidden truck
after 2.2 s, in two runs on three nodes. In `replay` it is so with two riders too, and with one person 0.7 m behind the other. With one person in the middle, who hides less, nobody is flagged.

**Cause.** `shade` asks of each lone person alone whether she covers three quarters of the target. What all of them cover together should count.

**To repeat.** As GJ1, with people of 1.8 by 0.6 m at (3.2, 0.3) and (3.2, -0.3).

**Fix.** The rays that all such people cover are added up, and then tested against three quarters of the target.

**Test.** `LonePerson.OrThatSheCoversTogetherWithAnother` in tests/trust/occluders_test.cpp, which failed without the fix. The tester's script passes.
