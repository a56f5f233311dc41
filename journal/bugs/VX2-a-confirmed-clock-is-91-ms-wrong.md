# A guessed clock is confirmed though it is 91 ms wrong

**Found** by the fault simulator, on seed 1395 ([backhaul recovery](../backhaul-recovery.md)).

**Cause.** A node that left its own clock took a request to have spent 20 ms on its way, however long the round trip was. Behind an uplink of 110 ms that is 90 ms out, and the same round trips then confirmed it.

**Fix.** Where an echo shows the round trip exactly, the guess moves towards its middle, until neither way could leave over 60 ms of error, or half of the trip. A guess that was made from a loose echo is made again once exact ones come. Loose echoes keep the old guess, which is why centring every one was refused.

**Cost.** If the downlink is the slow way, a guessed clock is now up to 55 ms fast, where it was right.

**Test.** `FleetClockTest.AGuessBehindOneSlowWayIsNeverHarmfullyWrong`.
