# The judge as a function

## The problem

The rules that weigh a run are to be replaced by one learned ratio, and there was no place to put it. In 0.7.0 the judge wrote its votes into the looks that it was given, and read them back at three
different moments with three different meanings. It had five callbacks into the tracker. It changed the region's weather and rates in the middle of a report. A pair's state was implied by 7 booleans and 7 timers.
Two earlier rewrites had lost by changing everything at once, so each step here had to give the same logs, byte for byte.

## What was built

`Court::try_report` runs sight, findings, placement and the judge. The first three take the dossier as const and return values. `judge(evidence, terms, dossier)` is a free function.

- **Votes** are in an array beside the looks. The three meanings have names: `direct_nats`, `unweighed_nats` and `vote.nats`. A const list of looks now gives const looks. It was a span, whose constness is shallow.
- **The weather** is split into `Visibility`, of a region, and `Horizon`, of a report. A horizon copies its group's voice, works on the copy and returns it as a lesson.
  That was exact for two reasons: a report never counts its own group's voice, and a sun that a newcomer brings shows only at the next count.
- **Sight knows no pairs.** It gets a list of watched places, with the five facts of each that it used.
- **The rules' constants** are in a file of their own, so that they can go with the rules.

## The five callbacks

| option | verdict |
| --- | --- |
| Gather every answer beforehand | Not built. The listers of one object take a search of every voter's votes, and only a few objects near a bridge need them. The limits on instructions had 0.2% to spare. |
| One interface that the judge asks | Not built. That only renames the callbacks. |
| **The witnesses' accounts as a plain table, and the other four behind an interface that only the earlier stages get** | Chosen. The search for a misfit and its poll of the groups became the stage `placement`. |

The evidence still has a const reference to the missing witnesses, which the judge asks about each pair's place. That place is known only once the pair has found its object, in the middle of the update.
One vehicle's standing views, walls and clutter are changed in place by sight, since copying them would cost more than the limits allow. They are a parameter of their own.

## A pair's states

The plan was one enum in place of the booleans. It can't be done without changing behaviour, because they are not exclusive. By the code, a pending phantom can also be relisted, and a pair can be both relisted and orphaned.
A flagged pair stays pending for one report. So the five states are worked out from the stored numbers, each change is a named event, and a table says which may follow which.
The table is asserted in every build, since it follows from the code whatever the data. The invariants of the numbers are checked only in tests, since a stored dossier may be damaged.

Writing the table showed one oddity, which was kept: a pending run that its deniers void stays pending to the end of that report. If the inquest ends in the same report, the empty run is counted in full, with no strength.

| function | branches in 0.7.0 | now |
| --- | --- | --- |
| `look_for` | 64 | 20 |
| `follow` | 64 | 23 |
| `disagree` | 49 | 16 |

The branches moved and did not go. The engine's count fell by 1 with the stages, and rose by 15 with the states and the verdict's cause, partly since `&=` became `if`.

## Instructions for each report

| | street | junction |
| --- | --- | --- |
| 0.7.0 | 439,042 | 571,064 |
| the stages, as first written | 440,075 | 571,684 |
| with the glances cleared by `clear` and `resize` | 440,896 | 572,722 |
| **the stages, as kept** | 439,274 | 570,398 |
| the pairs' gates out of line | 441,467 | 572,275 |
| **all of this, with the stages intake and witnesses** | 439,811 | 570,546 |

## Wrong guesses

- I thought that `resize` would clear the glances more cheaply than `assign`. It calls `memset`, for which callgrind counted 2,100 more instructions a report.
- I moved a pair's distance to another file, and its gate was then worked out again for each look. It is inline again.
- Two unit tests lost a vehicle's position in a scene in which it agreed with everybody. They passed because a missing callback counted as a majority against it. Their scenes now have an object by which groups can take sides.

## The ratchet

`scripts/ratchet.py` counts by patterns in the text, which gives 5,450 branches and 931 constants for 0.7.0. A count from the compiler would be truer, and would need a build. Lines are not counted, since comments and splits add to them.
It can be cheated with `&` for `&&`, or with a number that has no name. It is there to make growth a decision.
