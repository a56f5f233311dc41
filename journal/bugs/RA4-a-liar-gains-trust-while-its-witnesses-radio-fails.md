# RA4: a hider regains its trust while its witnesses' radio fails

Found by a tester of 0.6.0.

**How it showed.** Three thinned witnesses were out for half of each second. Four to six of twelve hiders rose, some from 0.5 to 0.9.

**Cause.** The lost listings took the truck's votes with them. After 4 s its pair ended the run and dropped its peak, and agreement about the other objects raised trust. After two lost listings the witnesses even voted against the truck.

**Fix.** Trust does not rise while any pair is open (`Pair::is_open`). A second-tier pair whose votes have lapsed stays open, and keeps a strong run, while its vehicle is within 50 m: for a minute, and for as long as a thinned sender near it loses reports.
`check` has a new breach, `trust_rose`.

**What failed.** Keeping the pair open for ten minutes kept down a standing honest vehicle whose object had really gone. A moved car drags the reference of thinned witnesses after it, and then seems to agree. Demanding that it be within 1.6 m mended none of those four trials, so no agreement settles a move while listings are being lost.

**Left.** Witnesses that fall wholly silent are taken to have parked. A minute later, agreement with other witnesses can raise trust.

**Test.** `OfARadioRaisesNoTrustAndAccusesNoWitness` in tests/fusion/outage_test.cpp: trust rose in 16 of its 1,728 trials before, and rises in none now. `TrustThatReturnsInASteadyLieIsABreach` in tests/check/promises_test.cpp.
