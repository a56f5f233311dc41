# NH5: half a second's outage frees two of three slow colluders

Found by a tester of the hearing's fixes, on 886bedf7. It looks like what the fix of [KC3](KC3-a-takeover-frees-colluders-among-slow-witnesses.md) leaves, and the program from before that fix does it too.

**Promise.** A vehicle that invents an object is down-weighted within 3 s (B9), and no failure raises its trust (B4).

**How it showed.** Two liars at 1 Hz invent a car before five thinned witnesses, and a third joins them a second later. The radio loses everything for 0.5 s, about 1 to 2 s after the lie began.
In 1 to 3 streets of 20, in each of four runs on five nodes, one liar is caught and the other two keep their weight to the end, which was up to 48 s later. Their trust can rise on the way, and rests at 0.5.
Witnesses that send whole lists at 10 Hz gave the same in one street.

**Controls.** Every liar is caught without the outage, or if all three begin together.

**Cause,** not traced. The hearing closes while only two list the car, as in [NH1](NH1-a-dropout-of-thinned-witnesses-verifies-a-phantom.md). In the outage the witnesses' votes lapse and the slow liars' stand, so the phantom may be corroborated with nobody yet to speak.

**To repeat.** Use KC1's scene with those senders, and begin the lies at several phases from 6 s to 7.2 s. Drop every datagram from the vehicles from 8 s to 8.5 s.

**Open.** There was no time to try a fix.

**Test.** `test_a_short_dropout_of_the_witnesses_frees_none_of_three_colluders` in tests/live/test_open_colluders.py is expected to fail. It shows a catch that is over 4 s late. No layout in `replay` was found in which it never comes.

**Since fixed,** by [one roll of witnesses](../one-roll-of-witnesses.md). That test now passes.
