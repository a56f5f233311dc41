# Only a whole list convicts

## The problem

A thinned list gives a standing object once a second, and a list in unnumbered parts can lose any of them. Each fix for a sender that was framed by such a loss had added a quota:
two lost listings in a row, a habit of pauses, a debt for each plea of a gateway, two excuses for each further part, one list in five with no regions. Past each quota an honest sender was flagged, and five known issues said so
([VB1](bugs/VB1-a-hider-that-sends-when-due-is-never-flagged.md), [GW2](bugs/GW2-a-brokers-loss-frames-a-thinned-sender.md), [VH6](bugs/VH6-a-thinned-list-that-lacks-a-part.md), [VJ2](bugs/VJ2-a-late-region-excuses-two-lists.md), [VC1](bugs/VC1-half-a-list-of-sdsms-frames-its-sender.md)).

A quota was needed because an excuse hid the object from the judge, so a hider that kept being excused kept its weight.

## The mechanism

Intake marks a look `may_be_lost` if its object fell due in a gap. The judge still works out that miss, but its time only waits. Waiting time takes the weight when it would convict, and raises no flag. So nothing needs counting.
A gateway says that a list may lack a part by the same word as for a lost report, where it used to give the list a range of 0.

## The options

`evaluate --only 'fleet/(simulator|raycast)/lossy/default' --seed 4410000 --drives 2 --seconds 60 --lie-runs 32 --makes 200`. Thinned senders lose 4 to 25% of their reports at random.
Each cell is the simulator (680 liars), and then raycast (439). The options were chosen on this seed.

| option | liars flagged in 3 s, % | thinned hiders of trucks, % | honest time with no weight, % | honest accused among liars |
| --- | --- | --- | --- | --- |
| quotas | 86, 68 | 92, 45 | 1.31, 1.04 | 5, 7 |
| each miss needs a whole stretch just before it | 82, 65 | 58, 36 | 1.00, 0.66 | 4, 5 |
| one whole stretch shows the omission, until the object is listed again | 84, 67 | 79, 48 | 1.00, 0.66 | 4, 6 |
| **that, with a stretch that is one report shorter, and votes that stand for the longest gap of a sender whose gaps recur** | 85, 66 | 81, 52 | 0.80, 0.53 | 3, 6 |

Most of the time with no weight was `overdue`, and had nothing to do with doubt. `replay` had begun to make up sequence numbers, and a numbered loss keeps a vote short. It no longer does, since intake now reads gaps from dates.
`drive` still must, because the client library's unbroken numbers would show a lossy recording to be whole.

## What failed

- **A long wait wore off.** After 15 s the run's cues had faded, and the hider had its weight back. A flag would have ended the matter long before, so a run that has matured now stays so.
- **One whole list ended a waiting run.** A hider that split one true list in 20 kept its weight, and an honest sender that lost its regions in one list of five slowly lost it. A whole list now takes back its own time and no more.
- **A list that might lack its regions cast no misses, and nobody waited for it.** Witnesses that sent regions with every third list then let two liars verify a phantom. Such a list is now awaited, and regions count as a part only once two lists in a row have had them.
- **A false account stood for as long as its object was unknown.** Two honest senders with an uneven rate had no weight for many seconds, which doubled that time in `fleet/raycast/fine`. The floors found it. Such a run now neither grows nor ends.

## The price

A hider with an uneven rate or unnumbered parts has no weight and no flag. One that has sent a list in two unnumbered messages is taken to lack a part until one message holds as many objects.

## Left

- A sender whose detector really drops an object for a whole period, and whose next listings of it are then lost, is judged as if it had gone on omitting it. The second option above would mend that, for three points of catches.
  `AThinnedSenderThatSlips` shows it, for slips of 0.3 to 0.9 s. A cheaper mend may be to let a miss wait only while two gaps lie a period apart, the later within the last period, since only those could have held both of the last listings.
  `Gaps` would keep its last 2.3 s of gaps for that. It is not measured.
- A sender that has only ever been heard at one slow, steady rate passes for whole, though a message between two of those may be lost each time. A hider at that rate sends the same reports (`SendsAHidersReports`).
