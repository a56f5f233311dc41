# SG2: a truck in a queue under a bridge is shown twice, and never verified

Found by a tester of the round's fixes, with `replay`. It takes no fault and no liar, and is new with tracker/parties.cpp. A scene that is not marked has an object that no report means (promise 3).

**How it showed.** Two cars queue behind a truck and two ahead of it, on a road that a bridge crosses there. Every scene has two unverified trucks on one spot. With one car ahead it has one, unverified.
So it is with a car or a person between two pairs that are 88 m apart, beyond each other's range.

**Control.** With the bridge 100 m off, with parked cars that all four list, or on the program before, it is one verified truck.

**Cause,** from reading. `Parties::take_company` takes witnesses that share no other object for two levels, even where they couldn't share one. Here the truck hides each pair from the other, and the map puts all four on the lower road.

**Fix.** Sharing nothing parts witnesses only if two of them, in different parties, are on one side of the object and within 30 m of each other. On one level those would share something. In 60 random streets of two decks, both cars are shown in 52% of the scenes, against 53% before.

**Test.** The second of tests/live/test_open_parties.py.
