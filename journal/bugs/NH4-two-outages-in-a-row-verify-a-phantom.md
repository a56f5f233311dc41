# NH4: two radio outages in a row verify a phantom among slow witnesses

Found by a tester of the hearing's fixes, on 886bedf7. It is new, and by reading comes from the fix of [KC4](KC4-a-radio-outage-lets-a-minority-outvote-slow-witnesses.md).

**Promise.** A verified object's witnesses outnumber those that miss it (S4), where honest witnesses outnumber colluders (A8).

**How it showed.** Three liars at 10 Hz invent a car before five witnesses at 1 Hz. The radio loses everything for 2 s, works for 0.3 s, and fails for 2 s more.
The phantom is then `verified` for up to 0.6 s in unmarked scenes, in 4, 9 and 2 streets of 20, in three runs on five nodes.

**Controls.** No scene is wrong with one outage or none. The program from before the fix was wrong in none of three runs.

**Cause,** from reading alone. Once anybody is heard, `Hearings::find_silenced` cuts each witness's wait to 1.26 s. The second silence renews only those that are listeners, so witnesses that were not heard in between are forgotten.
Why the earlier program was spared is not traced.

**To repeat.** Use KC1's scene with those senders. Drop every datagram from the vehicles from 8 s to 10 s, and from 10.3 s to 12.3 s.

**Fix.** Only rounds in which somebody is heard use up the wait for a silenced witness. The tester's script passes.

**Test.** `HearingTest.AndAfterTwoOutagesWithABlipBetweenThem` in tests/region/hearing_test.cpp, which failed without the fix.
