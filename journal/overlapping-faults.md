# What overlapping faults cost a catch

[The independent check](independent-check-0.6.md) found 26 of 880 liars that kept their weight too long, each among three or more faults. It suspected the wait for missing witnesses, and we guessed at vehicles that had parked (YC2).

## The trace

We ran that check's rig twice for 110 s, with faults of zones and disks, and logged for each judged report how many missing vehicles could side with its sender. Four of 164 liars were over the limit.
In each, four witnesses contradicted nearly every report for 4 to 6 s, and all that time waited. Nobody had parked.

| missing vehicles in reach | reports that waited to begin a run |
| --- | --- |
| up to two | 12 |
| three | 184 |
| four to eight | 132 |
| nine or more, as when a region within sight is silent | 135 |

The count stayed at exactly three for seconds while a zone was down, which is three of the ring's eight regions. [The roll of witnesses](one-roll-of-witnesses.md) supposes that one vehicle with the longest range may have set out in a silent region.
It supposed one **for each** silent region within 300 m. Three of those and the liar level four witnesses. So the doubt grew with the number of regions on the map, though no vehicle was missing. The log had only counts, so that these were the three is an inference.
One region alone repeats it: before three witnesses, one silent region 160 m away delays nothing, and two keep the liar free.

## The options

| option | verdict |
| --- | --- |
| Suppose none | Tried before. Two hiders get an honest vehicle flagged, whose seconders set out beyond a cut |
| **Suppose one in all** | Chosen. Two against one is still levelled, and three witnesses convict however many regions are silent |
| Let all the time in doubt count, and not three quarters of a limit | Not built. It would gain 0.6 s for one of the four, and nothing for the three whose lie ended in doubt |

A range that a region or its members have told of is no supposition, and still counts for each region.

**Cost.** Three hiders could already get an honest vehicle flagged if its only seconders were several long sensors that set out beyond a cut. That now holds too if those set out in different regions.

## What is left

Any number of vehicles may stand unheard in a silent region. A lie that begins within their sight waits for it, whether a cut or a crash silenced it, and is lost if it ends first. The liar's trust does not rise meanwhile.
An honest vehicle among hiders, whose seconders are in that region, sends the same reports. That was at least the table's last row, so the check can still find such liars.

**Test.** `LateCatches.ManySilentRegionsFarOffDelayNone`, which fails without the fix.
