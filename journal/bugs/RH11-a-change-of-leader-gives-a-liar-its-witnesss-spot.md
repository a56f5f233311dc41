# RH11: a change of leader gives a liar its witness's spot

Found by an independent tester of the core. It breaks T5 and D2, and is what is left of JA12 and SE6.

**How it showed.** As in `test_a_liar_that_once_claimed_a_witnesss_spot_cannot_take_it_back`, a liar poses on the spot of one of its two witnesses from 9 s, and invents a person from 10 s. With one leader it is flagged at 12.3 s.
If the leader changed between 9.3 and 11.3 s, it was not flagged in the 8 s that followed the lie's start, in 6 runs of 6.

**Cause,** from reading. A save has neither a track's `occupant` nor its `owner`. Whoever the new leader hears first has the spot, and the honest car is then the displaced one, with no voice.

**Fix.** Each spot's owner is saved once a second, among the [tenures](../a-takeover-after-every-round.md#what-is-saved-instead). The occupant is not, since the owner takes its spot back with its first report.

**Test.** `Tenures.ATakeoverGivesNoLiarItsWitnesssSpot`, in which the liar's report comes first.
