# LM1: three people at its door erase a bus

Found by an independent tester of 0.7.0's limits. It breaks B7.

**How it showed.** Four honest cars list a bus, after three people who wait at its middle door. The bus was in no scene, and no scene was marked.
The tester's street passed once on 0.8.0, by chance: one noisy report in which a person lies farther off gives the bus a track, which it then keeps.

**Cause.** `is_repeat` counted a report's sightings of any class within 2.3 m of the bus's centre, and three made it a repeat that starts no track.

**Fix.** Only sightings of its own family count. A heap is still bounded, at three tracks for each family.

| street, replayed on three seeds | scenes with the bus, of 89, before | after |
| --- | --- | --- |
| 3, 5 or 10 people at the door, with 5 cm of noise | 0 | 89 |
| the same with 20 cm | 89 | 89 |

A connected bus and one with no class were shown in every scene too, beside ten people.

**Test.** `PeopleAtItsDoorDoNotMakeABusARepeat` in tests/tracker/tracker_test.cpp, which failed before the fix.

**Cost.** None that was seen. On the seeds of [QR1](QR1-a-takeover-refutes-a-real-person.md), 4 of 1,713 honest vehicles were accused and not 5, and the shares of 419 liars that were caught stayed the same.
