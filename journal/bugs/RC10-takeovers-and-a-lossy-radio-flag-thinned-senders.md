# RC10: takeovers and a lossy radio get honest thinned senders flagged

Found by a tester of 0.7.0. It breaks promise 5 (D3 and T40). It is RA5 with takeovers.

**How it showed.** Nobody lies, and sensors are exact. Eight thinned senders lose 40% of their datagrams, with round trips of 60 ms, and the leader is killed or gets SIGTERM every 2 s for 50 to 60 s.
In 4 of 5 runs, two or three were flagged for hiding a car or truck, and some were held. None was with the loss alone (2 runs), the takeovers alone (1), or 25% of loss (1).

**Cause.** The last sequence number and `FullList::after_loss_` are not in the dossier, so a new leader knows of no loss. `FullList::mark_unknown` excuses no miss that already has a pair,
so a run that was only waiting may then count.

**Test.** `tests/region/lossy_takeovers_test.cpp`. Two of its eight seeds fail without the fix, which confirms the cause.

**Fix.** A run that has only waited no longer takes a new leader's excuse from its object (`object_of` in fusion/full_list.cpp).
