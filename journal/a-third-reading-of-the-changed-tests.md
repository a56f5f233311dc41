# A third reading of the changed tests

A reader who wrote none of the changes went through each test, referee and limit that changed from efb2abcf to 21bafd8d. Nothing was built, and one replay test was run. All else is from reading.

## Looser

**The ratchet.** It now counts `ratio/` too, and the nine folders' branches fell from 5,891 to 5,688. But all of that fall is a tracker which nothing used. The limits on the code that runs rose from 5,570 branches to 5,688, and from 925 constants to 958.

**The corpus.** `TrainingMeetsEveryGrade...` has 1,600 draws where it had 400. Only a quarter of the draws are now streets, so it meets as many of those. That is fair, but each street's grade is now rarer in training.

**Three tests of identical streets** newly allow an honest vehicle to have no weight: WD2's two, and that of the one sensor that sees a thing. They also forbid a fall of trust now, where they forbade only a flag.

**VH8.** The deleted test demanded one person from a first pair of lists that put her 0.5 m apart. The same messages must now give two. One is demanded only after the sender has been seen to list anew.

**An enrolled limit on `sigma`** no longer counts below 4 m for a sender's own place. Its test moved from 3 m to 8 m. The promise changed, and the old case now demands the opposite.

**The judge's bars were fitted to its checks.** 8367f82f lowers three until the scripted liars are caught, and 21bafd8d raises one until the validation generator's floor holds. No test changed, but those checks no longer show how it does on unseen traffic.

## Looser at first, and mended

- FA15's test lost its expected failure by excusing some twins. It has its old assertions again, beside a narrower test.
- `NearlyFlaggedTwinTest` now gives the vouched street its row. That is fair, since a holder does share it. It left the loss of the row untested, so `RowLostTooTwinTest` keeps the old staging as an expected failure.
- The ratio's deleted tests left three demands with no test: a lapse of a second, what a liar sets for free, and a fifth of a make. Each has one again. The rest were of the deleted tracker. The live ratio has no test of its own that a flood of ghosts pushes no truck's run out.
- A test of NA8 kept its strict mark though the bug was fixed, which would have failed the suite.

## As strict or stricter

- **The one drive in `liars.py`** covers the same 18 s, and always watches the liars for all of it. The leap between two drives was no street's. The slow search that the old test exposed has a fix and a test of its own.
- **`test_alarms.py`** keeps the disk of the node that led at the decision, and still puts back four of five. No design could pass the old staging when it destroyed every copy. The assertions are the same.
- **The panel's test of an old disk** keeps every assertion, with the panel off too. Its old staging now demands that nothing is lost.
- **The fault simulator's ledger** excuses vehicles and regions, where it excused the whole seed. Two of its new rules were eased after seeds failed. Neither is looser than before: the 10 s more for recovery is city-wide as it was, and a parcel's probation needs a sender that may doubt.
- The panel's model has one more claim. No floor fell, and two were added. The adversary's recipes and the limits on instructions are unchanged.

## Claims that no rule can do better

| case | verdict |
| --- | --- |
| AO5 on five nodes, or after `--force` | Holds |
| Z14 on five nodes | Holds |
| L7 | Holds. Its test now compares disks after the cases part |
| A vouch's leap | Holds for any leap. The margin of about 40 restarts is a choice |
| KH4 | Holds |
| XO9 | In part. The test stages no revocation |
| EH3 | In part: only a power cut, with syncs of 150 ms or more |
| OC3 | In part: only after everything is lost, and not for one lost row |
| OA2, and a restore that forgets the last | In part. The files are the same, but another notice or a wider frame number would mend them |
| Probation beside a stopped region | In part. The inputs are the same only because a row does not tell of a fall of trust |
| A probation whose row is lost too | No such test. It is an open bug |
| VH8's first pair of lists | Holds, if ids are absent or may repeat between parts |
| WD1 | In part: errors from the first report, and not vehicles that nobody else sees |
| `ThinnedTwins` | Holds with no numbers. With numbers, the late reports differ and do reach the node, which chooses to drop them |
| CJ2's whole pause, VB1's steady rate | The inputs are the same, and the honest sender is flagged. VB1's test compares only times and counts |
| FA8, Q2, JA11, Q6, YJ2, JE5, WD2's lidars | The same. Each has a control in which a field or the map spares it |
| NA8, Q13, J53, RJ3, WD2's majority | Hold, and nobody is accused |

Where the honest twin is flagged, the test shows only that the truth can't be known. No weight and no flag would spare it, and leave a plain liar with no record.

## The wrong answers and lost records of 0.7.0

"Fixed" means that the test which showed the bug, or its successor, is a plain one.

| state | bugs |
| --- | --- |
| Fixed | OJ3, OJ5, OE4, RH11, RH2, RH5, CK5, VH6, VJ2, VC1, VX2, FA1, VW4, RB2, FA6, FA13, VJ4, RF7, GA24, FC4, and NA8's honest sender |
| Fixed, and the rest can't be told apart | AO5, VH8, JH1 |
| Fixed in part | OA4 (older cluster files), signed messages (a gateway's last moments), XC6, RL4 (a braking truck), VB1 (a slip), GW2 (a late flag), CJ2 (an old ghost charged again), DE2, RA2 (no weight), Z6, WD1, FA15 |
| Open | RH1, OC3, OC4, OE3, EH3, RH9, TB1, two flags of one number, and `diagnose`'s sound vehicles |
| Open, and not among the known issues | What is left of OH5: `AnOldCopyIsRecalledThough...` is still expected to fail |

The changelog says that the outside fields (PB1 to PB14, DU1 to DU3) and the leaks are fixed. Their scripts were not run for this reading.

## Faults in the new code

- **A stray report loses its sender's class.** `Region::send_stray` encodes `Report::fields`, which lacks `kind`. While its dossier is in a neighbouring region, a phone or a bus that gives no size is fused and judged there as a car. It needs a field in `StrayReport`.
- **A probation waits for a blank node's rows only while pages keep bringing news.** If the first page is late, or the filling stalls for 5 s, it can end before the liar's row has come.

## Tests that chance could fail

No new live test shares a port or rests on a bare sleep for its verdict. `test_drive_says_it...` needs a scene from a drive of only 3 s. Two floors had at most one liar to spare before the last changes of the engine. A strict expected failure on one seed, such as FA15's, can flip with any such change.
