# VJ6: a thinned hider with an uneven rate gains another second

Found by a tester of fixes, after 0.6.0. It is a cost of d3244591, which excuses a slow sender's lost listing (VB1).

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** A thinned sender sends only when objects are due: others in tenths 0 and 3 of each second, and a truck in tenth 8. It then hides the truck. Through a gateway it was flagged 4.2 s after the first listing that it left out, where it took 3.2 s.
In replays of 100 such rhythms, three were a second later than before, one was 0.3 s sooner, and the rest were the same. Most took over 3 s already (J51).

**Cause, from reading.** `FullList::note_lost` now looks for a lost report nearer to those that came, so one more withheld listing passes for lost. An honest sender that loses that message sends the same.

**Fix.** None.

**Test.** `test_a_thinned_hider_gains_no_second_from_its_rhythm` in tests/live/test_open_remainders.py is expected to fail. It asks for the 3.2 s that 0.6.0 took, and not for 3 s (J51).
