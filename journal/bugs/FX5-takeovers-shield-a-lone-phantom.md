# FX5: takeovers shield one vehicle's phantom

Found by a tester of the fixes. The fix of [QR1](QR1-a-takeover-refutes-a-real-person.md) brought it.

**How it showed.** One vehicle lists a phantom that nobody else covers, and after 1.5 s five witnesses come. With one leader it is refuted 2.0 to 2.2 s after its start.
With a takeover every 1 to 2 s that took 4.5 to 5.6 s, and 2.5 to 2.6 s before QR1's fix. Meanwhile it was unverified, and its liar was flagged as soon as before.

**Cause.** A save left out a believed track's shield, so a new leader guessed a whole one of 4 s, even if only one vehicle had ever listed it ([RH10](RH10-a-new-leader-refutes-a-car-that-two-have-seen.md)).
The next takeover used to end that guess once belief had fallen. QR1's fix saved it as a real shield.

**Fix.** A save lists each track whose shield is not the usual one, which is whole for a believed track and none for another. So nothing is guessed, and under takeovers each second the first street's phantom is refuted after 2.0 s.
A believed track is saved with at least 0.6 s, because for so long two witnesses can renew a shield under a new leader but can't begin one.

**Not chosen,** by reasoning. `Belief::witnesses` is saved already, but it sums trust and counts deniers, so it can't tell what one has listed from what two have.
Marking a guessed shield and leaving it out of the next save would lose a real one at the second of two takeovers, which is QR2 again.

**Test.** `DoesNotShieldWhatOneVehicleAloneHasListed` and `DoesNotProlongTheShieldOfWhatIsStillBelieved` in tests/tracker/tracker_test.cpp, and the tester's street in tests/live/test_inherited_shields.py. All failed before the fix.
`LetsASecondWitnessShieldABelievedPersonBeforeTheDeniersAreHeard` holds the 0.6 s.

**Cost.** About two bytes for each believed track with less than a whole shield. Before delta coding, the saved tracks grow as follows, in 10 s of each scenario with seed 1 and one takeover.
What that adds after delta coding was not measured. Without takeovers, the logs of the first three are the same, byte for byte.

| scenario | tracks in a save | bytes before | bytes after | growth |
| --- | --- | --- | --- | --- |
| intersection | 677 | 10,782 | 10,847 | 0.6% |
| streets | 283 | 4,554 | 4,637 | 1.8% |
| town | 154 | 2,445 | 2,493 | 2.0% |
| port | 512 | 8,781 | 8,877 | 1.1% |

**Left.** A save by 0.7.0 lists no shields, so its believed tracks still get a whole one, once.
