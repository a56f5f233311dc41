# RA4: a hider regains its trust while its witnesses' radio fails

Found by a tester of 0.6.0.

**How it showed.** Three thinned witnesses were out for half of each second. Four to six of twelve hiders rose, some from 0.5 to 0.9.

**Cause.** The lost listings took the truck's votes with them. After 4 s its pair ended the run and dropped its peak, and agreement about the other objects raised trust. After two lost listings the witnesses even voted against the truck.

**Fix.** Trust does not rise while any pair is open (`Pair::is_open`). A second-tier pair whose votes have lapsed stays open, and keeps a strong run, while its vehicle is within 50 m: for a minute, and for as long as a thinned sender near it loses reports.
`check` has a new breach, `trust_rose`.

**What failed.** Keeping the pair open for ten minutes kept down a standing honest vehicle whose object had really gone. A moved car drags the reference of thinned witnesses after it, and then seems to agree. Demanding that it be within 1.6 m mended none of those four trials, so no agreement settles a move while listings are being lost.

**Test.** `OfARadioRaisesNoTrustAndAccusesNoWitness` in tests/fusion/outage_test.cpp: trust rose in 16 of its 1,728 trials before, and rises in none now. `TrustThatReturnsInASteadyLieIsABreach` in tests/check/promises_test.cpp.

## What was left

**Witnesses that fall wholly silent.** A pair now remembers that its accusers went unheard (`Pair::orphaned`, one stored bit that 0.6.0 ignores), and time never closes it. An honest vehicle whose witnesses park in a dispute keeps its lowered trust, of 0.5 or more, until it has driven 50 m.

**The rise in rain, with no fault** (`evaluate --only fleet/simulator/rain/default --seed 7500000 --drives 0`) was two rises.

| run | cause | fix |
| --- | --- | --- |
| 7510001 | The liar's own ghosts of spray filled its twelve pairs, and one evicted the second-tier run on the hidden truck | Open disputes are not evicted while they fill at most half of the room |
| 7510005 | Trust recovered from an honest ghost while the run on the moved car was still in the first tier | No rise on a report that witnesses contradict, once that run has lasted half a second |

The wrong guess was that a rider in the next lane had been taken for the truck. Keeping the pair from her changed nothing, and was taken out. Neither rise shows now, and catches in that cell are within a point.

**Tests.** `OpenDispute` in tests/fusion/open_disputes_test.cpp, and the last two of tests/trust/judge_test.cpp.
