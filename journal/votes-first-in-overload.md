# Votes first in overload, and six small cuts (Z11)

## The problem

At four times its capacity a node gives a quarter of its peak or less. [The last step](shown-turns-and-located-drops.md) left a cliff where a vehicle's turns are over 1.26 s apart.
**The cliff is still there, and nothing that was kept shows a gain in a live run.**

| one core at 2,800 vehicles and 2,430 fresh scenes a second, on a busy machine | share |
| --- | --- |
| judging, and neighbours' views | 39% |
| reading, opening and refusing 44,000 datagrams a second | 14% |
| commits, with their coding and the disk's thread | 14% |
| the ends of rounds | 12% |
| frames and the feed | 11% |
| renewals of votes, sent and received | 7% |

So over half goes by the vehicles and tracks that there are, and not by the reports that are served. Judging 2,800 once a second and showing 3,500 more takes about 60%, so that half must fall to under 40%.
Past the cliff three costs feed it: recalling last lists (4 to 8%), recalling and expiring others' votes (5%), and setting each object against the absentees (3%).

`SavedInRounds.IsNoMoreOnANodeThatServesNoMoreReports` counts one of the fixed costs, the bytes of tracks that rounds save. It is expected to fail. To pass it would not be enough.

## The cuts

| change | its own gain | kept |
| --- | --- | --- |
| [The second set](the-engine-in-the-port.md#a-second-set-which-is-not-in-the-product)'s boxes and figures | as given there | yes |
| A settled track keeps its prop for as long as its accounts | 3.2 to 1.2% of the core, in one profile of each, with the row above | yes |
| A last list is searched in vectors | not measured alone; at most 8% | yes |
| A vehicle is located about once a second, and not at each opened report | not measured alone; at most 1.8% | yes |
| Stamps are saved with no allocation for each | not measured alone; at most 1.2% | yes |
| Absentees are counted in columns, and witnesses' votes are fetched ahead | the third column below | no: its gain is within the noise |

With and without all of them, `replay` wrote the same bytes for 6 s of the yard, the mixed fleet and the hot district. Its processor time differed by no more than the noise.

## Votes first, which was built and taken out

A node that can judge each vehicle only every 0.6 to 0.9 s judges every turn, since after a shown one the next would come too late for the votes. If the queue brings that next turn forward, the one between can be shown at a third of the cost.

| form | on the simulated node |
| --- | --- |
| Votes that are 900 ms old go before all else | a gap of 972 ms where 800 are allowed, and a small region lost reports |
| They gain rank by steps | a sender at 40 Hz got 17 turns, where the mean is 11 |
| An early turn is charged as an ordinary one | fair, with a gap of 915 ms |
| That charge ends once a vehicle is overdue | both faults |
| Only a turn that would come too late is brought forward | every test of the queue passed, and six times the capacity got over 1.3 times the peak |

The last fails `MissedTurns.AreJudgedSeldomAndOftenEnoughToKeepTheirWeight`, and rightly. The region shows a turn on the strength of a promise that only the queue can keep, so where reports are dropped elsewhere, votes lapse.
The queue should say with each report whether it makes that promise. That is the form to take up.

## Live

The district of [the earlier runs](turns-in-overload.md#on-a-real-node), with seeds 60221, 60222 and 60223. The four programs ran at once, each on its own 8 of a 32-core AMD EPYC, and changed places for each seed.
Side by side they were slower than one alone has been, and the machine's host held up the first seed's runs.

| fresh scenes a second | before | with the kept cuts | and the absentees | and votes first |
| --- | --- | --- | --- | --- |
| 700 vehicles | 6,986, 6,997, 6,973 | 6,587, 6,978, 6,937 | 6,874, 6,853, 6,662 | 6,970, 6,998, 6,979 |
| µs a report there | 139, 129, 128 | 138, 127, 130 | 138, 134, 133 | 134, 124, 126 |
| 2,000 | 1,600, 5,837, 4,611 | 1,421, 4,681, 6,646 | 1,665, 5,764, 7,382 | 2,353, 6,311, 7,063 |
| 2,800 | 1,155, 1,589, 1,624 | 1,212, 1,534, 2,042 | 1,175, 1,359, 2,352 | 1,052, 1,734, 2,245 |
| longest gap there, s | 6.7, 5.7, 3.9 | 6.0, 7.3, 3.4 | 5.9, 8.5, 3.0 | 7.1, 3.7, 3.8 |
| liars caught there, of 29 | 3 | 6 | 10 | 9 |

Only the last column beats the first on all three seeds, and only at 2,000 vehicles. Promises 1 to 4 held in all 36 runs.

**A wrong guess:** that a tenth of the core, won in small pieces, would lift 2,800 vehicles over the cliff. They need nearly twice the turns that they get.
What is left is to do less in each round while vehicles miss turns: save tracks in one round of three, renew a neighbour's votes with one lease, and tell clients to send less. None was built.
