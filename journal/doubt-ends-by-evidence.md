# Doubt ends by evidence

## The problem

A region forgot a silent witness after 10 s, and a run that had waited for it then convicted. So two hiders could get an honest vehicle flagged by outlasting a cut ([CK1](bugs/CK1-a-long-cut-flags-an-honest-vehicle.md)),
or a failed radio ([DE2](bugs/DE2-a-radios-outage-flags-the-one-that-is-still-heard.md)). A stopped region was taken to hold only the vehicles that its stranded members heard ([RA2](bugs/RA2-a-stopped-neighbour-frees-liars.md)).
And a report that a stall had held up was judged by a neighbour's votes from a second before ([Z6](bugs/Z6-weight-outlasts-what-the-judge-counts.md)).

## The mechanism

A witness that may have lost its radio stays on the roll until it is heard again, or two later witnesses have come within sight of its place. Two, since one of them may be the accused. It holds back flags alone: a run that it could overturn waits, and so costs weight.
A stopped region may hold any number, so its members no longer tell of their vehicles, and no batch counts its witnesses. A neighbour's vote that is dated over 0.5 s before a report contradicts it only in waiting time.

## The options

| option | verdict |
| --- | --- |
| mark the pair once it has matured in doubt | Not built. It misses a person who comes after the roll has forgotten, and needs a new stored field |
| wait for every witness that has ever fallen silent | Not built. One parked car would then spare every liar before two witnesses |
| **wait for those that stop together, in a cut, or in dissent** | Chosen |
| recall no neighbour's vote from before a report's own interval | A flickering person got a flag in 1 of 20 seeds, and not 11. But hiders kept their weight for up to 3.9 s in stalls, since their reports met no vote. That build also had the second fault below |
| **recall it, and let the run wait** | Chosen. No flag in 20 seeds, and no hider is believed for over 3 s in 60 |

## What failed

- **Any dissent during a silence began the wait.** A parked car that had listed something which then went was enough, and an inventor beside it had no flag. Only dissent at the moment that its word is dropped counts.
- **Witnesses whose votes had been recalled passed for silent with no word.** In stalls of 400 ms next door, no liar was flagged. I first blamed the votes' dates, and loosened those for nothing.
- **Witnesses that returned counted as "nobody was there".** A run that had waited for them then convicted on their first report, which says nothing of the time that they were away. A live test of a radio's outage flagged its honest vehicle in 7 of 12 runs.
  An inquest now remembers that silent witnesses were near, as it does for absentees, so their denial must last. That passed 12 of 12.
- **A new leader took everyone for a later witness,** so a takeover ended the doubt.

## The price

A liar beside two cars that are switched off together, or beside a stopped region, has no weight and no flag until more witnesses come. Honest streets send the same, as `ParkingBesideIt` and `StoppedNeighbour` show.

## Left

The time-outs of `witnesses/patience.h` still say how long scenes wait, and how long one that stops alone is remembered. Witnesses that fall silent one by one, before an object comes, pass for parked. Hiders that come later, or drive 28 m near the place, count as later witnesses.
