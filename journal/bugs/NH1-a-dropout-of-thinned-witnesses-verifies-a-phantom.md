# NH1: a short dropout of thinned witnesses verifies a phantom

Found by a tester of the hearing's fixes, on 886bedf7. It is new with the fix of [KC5](KC5-a-short-radio-outage-refutes-real-objects.md).

**Promise.** A verified object's witnesses outnumber those that miss it (S4), where honest witnesses outnumber colluders (A8). No failure raises a vehicle's trust (B4).

**How it showed.** Two liars invent a car before five thinned witnesses, and a third joins them 0.8 s later. The witnesses lose 0.5 s of reports, under a second after the lie began.
The phantom is `verified` for 1.1 s in unmarked scenes, in 4 and 5 streets of 20, in two runs on five nodes. With a dropout of 1.4 s it is 16 streets, and in four of them the liars take 10 s to catch.

**Controls.** No scene is wrong without the dropout, or with the program from before the fix. With a dropout of 1.4 s that program is wrong in 12 streets, for under half as many scenes, and catches every first liar within 6.3 s.

**Cause,** from reading. `Hearings::end_round` closes a hearing once all have spoken, if under three see the track. After the dropout, `LostListings::denies_until` takes away the witnesses' misses for 1.15 s,
even on a track that they had denied before it. The hearing is closed, so they are not yet to speak either, and three sightings stand against nothing.

**To repeat.** Use KC1's scene with three liars that send whole lists. Begin two lies at 7.3 s and the third at 8.1 s, and leave out the witnesses' reports from 8 s to 8.5 s.

**Other ways.** If all three begin together and the witnesses lose 1.4 s, the hearing closes while they are away, and they come back with no votes: 310 scenes are wrong, against 18 before the fix.
If the liars are thinned too and the third joins a second later, an outage of the whole radio for 0.6 s does it in two streets of 20, against none.

**Fix.** KC5's fix no longer takes any miss away, and only keeps scenes from refuting. In the tester's script no street is wrong, and the catches are as before that fix.

**Test.** `ThinnedDropouts.VerifyNoPhantomThatAThirdLiarJoinsMeanwhile` in tests/region/thinned_outage_test.cpp, which failed without the fix.
