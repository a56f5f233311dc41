# RC6: short outages let three liars outvote five thinned witnesses, who are then flagged

Found by a tester of 0.7.0. It breaks promises 2, 3 and 5 (F1, S4, D3, T38 and T39), and is what is left of RA5 and NA2.

**How it showed.** The witnesses' radio was out for 0.2 s of each second, in one region. The liars' phantom truck was verified in fresh, unmarked scenes for as long as that went on.
Three to eight of twenty honest witnesses were flagged for hiding it, and most of those were held. 3 of 3 runs. With 0.3 s in every 1.5 s, a liar's trust also rose from 0.5 to 0.9.
A steady loss of 20 or 30% of datagrams did the same, in one run each. One inventor of a person among three such witnesses was free for 10 to 24 s, where 0.6.0 took 2.9 s.
With no outages every liar is caught in 2.3 s, and with no lie nobody is flagged. 0.6.0 flagged witnesses too, but caught most of the liars and verified the phantom far less.

**Cause,** from reading. Once `FullList::keeps_losing_reports`, `Engine::judge` lists none of a witness's misses. `Coverage::take_back` reopens a hearing only for the misses in a lapsed last word,
and after so short a gap no vote has lapsed, so the denial just vanishes. Whoever has had an unbroken stretch is then a minority, and is convicted.

**Test.** `test_short_outages_verify_no_phantom_and_accuse_no_witness` in tests/live/test_failing_radios.py.

**Fix.** `Coverage::take_back` reopens the hearing of each miss that was counted too, and not only of those in a lapsed word.

**A lone inventor** went free for up to 24 s among thinned witnesses that lost a fifth of their reports at random, since they seldom had 1.15 s unbroken. Their misses now lose their votes only if the losses could have taken three listings of one object in a row,
which is one more than is excused. `LossyRadio.OfThinnedWitnessesFreesNoInventor` in tests/fusion/outage_test.cpp shows it.
