# LM10 and LM4: twelve runs that can't convict shut out any lie

Found by an independent tester of 0.7.0's limits. They break B9, B12 and D17.

**How it showed.** LM10: a liar gives twelve parked cars a speed that is just too little to convict. LM4: it lists people whom only one vehicle, of another make, could deny.
It could then hide a truck or invent a person for 30 s, and keep its weight.

**Cause.** [JA2](JA2-idle-pairs-shut-out-a-lie.md) made a run give way only under a strength of 0.8, and only if most of its time counted. So runs from 0.8 to 1, and runs that wait, held their places for ever and never convicted.

**Fix.** A run has one of three prospects: it is too weak to convict, it is strong enough but mostly waits, or it will convict if it goes on. A finding is ranked as the run that it would open.
In a full table, a run gives way to a better prospect and never to a worse, so a displaced decoy can't take its place back. Open disputes still keep half of the room. The threshold of 0.8 is gone.

**Not chosen.** Comparing strengths as numbers. One look is noisier than a run's mean, so weak runs would keep ending each other, and each end adds to an honest vehicle's slow sum. That was reasoned, and not measured.

**Test.** `MakesRoomForALieAmongRunsThatAreJustTooWeakToConvict` and `MakesRoomForALieAmongRunsThatWaitForWitnesses` in tests/judge/judge_test.cpp. Neither caught its liars before the fix.
In three replays of each of the tester's streets, the hiders now lose their weight after 2.3 s, and the inventor after 2.8 to 2.9 s.

**Cost.** None that was seen. On the seeds of [QR1](QR1-a-takeover-refutes-a-real-person.md), every figure stayed the same.

**Left.** Among runs of one prospect the longer still stays. So twelve strong runs that wait keep out a thirteenth that would wait too, which can start only once its witnesses are heard.
