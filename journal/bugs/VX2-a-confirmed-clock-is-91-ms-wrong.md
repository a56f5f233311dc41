# A guessed clock is confirmed though it is 91 ms wrong

**Found** by the fault simulator, on seed 1395 ([backhaul recovery](../backhaul-recovery.md)).

**Cause.** A node that left its own clock took a request to have spent 20 ms on its way, however long the round trip was. Behind an uplink of 110 ms that is 90 ms out, and the same round trips then confirmed it.

**An attempt that failed.** Where an echo shows the round trip exactly, the guess was moved towards its middle, and a guess from a loose echo was made again. That kept the error under 70 ms with either way slow. But it was 45 ms out in four tests of tests/host/fleet_clock_test.cpp, which demand an exact time from bounds 130 ms apart whose uplink takes 20 ms.
A node sees the same bounds there as behind a slow uplink, so no guess is right for both. It was taken out in the next commit.

**Fix.** Those four tests told the clock that their round trip was exact, though it held a wait of 90 ms. See [A guess is kept as a range](../a-guess-is-a-range.md).

**Test.** `FleetClockTest.AGuessBehindASlowUplinkIsNotConfirmedFarWrong`.
