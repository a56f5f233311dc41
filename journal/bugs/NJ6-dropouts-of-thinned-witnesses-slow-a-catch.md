# NJ6: short dropouts of thinned witnesses double the time to catch colluders

Found by a tester of the judge's last fixes. It is new, and by reading comes from the fix of [KC5](KC5-a-short-radio-outage-refutes-real-objects.md).

**Promise.** A vehicle that invents one pedestrian is down-weighted within 3 s (B9), where honest witnesses outnumber colluders (A8).

**How it showed.** Three liars invent a person before six thinned witnesses. Each witness loses 0.5 s of reports every 3 s, at a phase of its own. The liars are flagged after 5.3 s, in two runs on three nodes.
In `replay`, all of 20 sets of phases took over 3 s, against 3 before, and the worst took 6.6 s. With two liars, four witnesses and a dropout every 4 s, it was 9 against none.
One liar before six witnesses is caught in time. The phantom was never verified, and no witness was down-weighted.

**Controls.** It takes 2.2 s without the dropouts, or with the program from before this round's last fixes.

**Cause,** from reading alone. After each dropout, `LostListings::denies_until` takes away the sender's miss for 1.15 s, on any track that began under a second before it, or since.
Each witness is thus mute on a new phantom for up to 1.65 s in 3, and the run waits for a majority in `must_wait`.

**To repeat.** Put the phantom at (0, 0) from 8 s, the liars 14 m west of it, and the witnesses on an arc 15 m to its east. They send at 10 Hz, and list all the cars once a second.

**Fix.** KC5's fix no longer takes any miss away. The tester's script catches the liars in 2.2 s again.

**Test.** `ThinnedDropouts.DelayNoCatchOfThreeColluders` in tests/region/thinned_outage_test.cpp, which failed without the fix.
