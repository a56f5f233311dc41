# One source for each sender

## The problem

What a region knew of a sender's timing lay in nine fields of `Voter`, in `Cadence`, `JudgeClock`, `Changes` and `LostListings`, in the engine's own record, and in the region's dating of postdated reports. The judge kept the last list
itself, and asked in seven places whether a sender was thinned. Each bug of an outage had been mended in one of those, and [KC2](bugs/KC2-a-takeover-raises-a-liars-trust-among-thinned-witnesses.md) needed three at once: a new leader could use no omission of a thinned witness for 1.15 s,
so a takeover each second held a catch off for good.

## The design

`fusion/Source` owns all that. It runs beside the tracker, which only matches and counts. Its `FullList` adds the sightings that still stand, excuses what was due in a lost report, and writes into the looks what is unknown and what was listed before.
The judge gets times, and no word on how the sender lists.

- **`Changes` is gone.** It noted what a list gained or lost while nobody judged it. The dossier's last list already says that, so a spell of unjudged reports is now a break like a takeover. So is a silence that outlasts the tracks.
- **KC2.** That list has a thinned sender's standing sightings too. If a new leader comes within 1.15 s, a witness's omission of an object that the last leader tracked, and that the list lacks, is a vote at once.
  The witness does not answer for it, since it may have found the object in a lost report. What the list has counts as a possible vote on both sides.
- **The judge's thinned rules** became general. A false account waits on any excused look, and a pause is restarted by the period for which a sighting stands, which is zero in a whole list.

## Numbers

With 40% thinned and 25% slow senders, on the same recordings, as lies caught in 3 s and vehicles accused:

| | hidden truck | moved car | phantom person | accused |
| --- | --- | --- | --- | --- |
| simulator: 0.5.0, now | 97, 97% | 88, 88% | 95, 95% | 9, 9 |
| flatland | 63, 63% | 78, 78% | 91, 91% | 1, 1 |
| raycast | 60, 69% | 81, 81% | 92, 92% | 3, 2 |
| validation | 70, 68% | 77, 75% | 92, 93% | 7, 7 |

That build had the roll of witnesses and other changes of this release too. With a takeover each second among thinned witnesses, an inventor that was never caught in 8 s now is.

## What failed, and wrong guesses

- **Counting what the list has only as a possible sighting.** A phantom that came near a free place in it had no deniers, and was verified in one street of ten.
- **Keeping a sender's longest gaps through a break, and taking a break by its dates alone.** Stalls of 2.4 s leave 2.1 s between dates, which then passed for its usual rate. A hider was believed for 3.2 s.
- **Three hidden trucks of 114 came late,** with no outage in the recordings. The last words, the recall after a handoff and the judge's general rules were each switched off, and none was the cause. It was a newcomer's
  first judged report, in which what it listed before had stopped being unknown. Why so little moves three catches was not traced, so they are probably on the edge.
- **Judging the omissions as well as counting them** would end XC6. It was not built: an honest sender whose first listing of a truck and the next two all fall in takeovers would be flagged.

## Left

- A hider that begins in a spell of over 4 s without judgement is no longer known to have dropped its object, where `Changes` knew. It could gain as much by a silence.
- The aligner still asks whether a sender is thinned, in one place. Admission still dates and orders reports by itself, and `TimeLine` is the node's own clock.
- A region keeps a source for a neighbour's vehicle too, which repeats some of its holder's work. Views could carry what is unknown.
- XC6, J51 and KJ4 stay. In each, an honest sender that loses those reports sends the same.
