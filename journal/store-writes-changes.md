# The store writes changes, and every round keeps all of its evidence

## The problem

A pilot node wrote 85 GB a day. It had to write 10, and the aim was 5. Every figure here is of a scaled pilot unless it says otherwise: 533 vehicles in 16 regions on
16 nodes, counted by the kernel's `write_bytes`, on a machine that was busy with other work. Bytes don't depend on that, and times do.

A capture of each write showed 686 KB/s a node in 26 syncs: 461 of working copies of dossiers, 137 of tracks and 73 of recorded dossiers. Of a dossier's 466 bytes,
230 are its pairs and 78 its last list, and 93% of dossiers change in every round. The kernel counts 89 GB a day for those 59, since a small write dirties a whole large page.

## The roofline

A sync costs at least one page of 4 KiB. Ten a second are 3.5 GB a day, and one for each of a node's three active regions would be 10.6, so the regions must share a sync.
Each then wastes half a page, or 1.9 GB a day. That leaves 94 KB/s for 10 GB, and 36 KB/s for 5. A node logs 1,000 dossiers and 9,000 tracks a second.
If the tracks take two bytes each, a dossier may take 75 bytes for 10 GB and 18 for 5. A dossier gains 0.8 new pairs in each round, and those alone are about 15 bytes of fresh sensor noise.
So 5 GB can't be had while all screening evidence is synced.

## What each step gains

These were run offline, on the captured writes of four nodes. Each row adds one change to the row above, and the changes touch different bytes, so the difference is what it gains alone.

| step | KB/s a node | what it costs |
| --- | --- | --- |
| whole values | 686 | |
| a dossier is stored once, and the log's own copies are left out | 602 | nothing. Working copies, checkpoints and the sync beat go |
| (zstd over that whole stream, at levels 1, 3 and 9. Not kept) | 393, 323 and 307 | |
| range-coded differences, field by field | 169 | 6 ms of CPU a second |
| the last list is stored sorted, and coded as moves | 109 | 2 ms a second. Its order meant nothing |
| a vehicle's place in 3 cm steps, and its alignment in like ones, not as floats | 94.6 | rounding at a handoff |
| a pair's place in 12 cm steps, and its velocity in 0.25 m/s | 90.2 | the same |
| a float that repeats its steps is foretold | 89.6 | |
| the cues of distance in 10 cm, and of speed in 5 cm/s, rounded against the vehicle as before | 87.7 | the same |
| saved tracks in 10 cm and 0.2 m/s | 84.6 | a restored track's variance is 0.1 m² anyway |
| a place's move is foretold by the last move from or to it, by any vehicle | 81.0 | 128 KB |
| the leading bits of a new pair's numbers are learnt | 3% less, on other nodes | |

No sum, Beta, belief or flag is rounded more than it was. On the four generators, catches were the same in every cell, and 19 honest vehicles were accused where 0.5.0 accuses 20.

These three ran on real nodes at the same time, for 30 s, with the machine's load at over twice its cores.

| | GB a day, mean | busiest node | syncs a second | a commit, ms | truncated | CPU a report, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 90.6 | 135 | 28.1 | 20.6 | 0 | 208 |
| just before this work | 88.6 | 152 | 28.3 | 21.5 | 0 | 230 |
| now | 9.7 | 15.9 | 10.9 | 21.0 | 0 | 263 |

Another seed gave 9.5. The metric agrees within 1%, where it said 54. In KB/s, an earlier run had 79 of rounds, 6 of standbys' refreshes, 3 of copies and 22 of padding.
Ending all rounds at one time of day, by itself, halves the syncs from 21.6 and saves 3.1 GB a day. That was measured while the last list was still unsorted.

**The price is CPU.** The coder takes 8 ms a second offline, or about 23 µs a report. The last row also has other changes to the judge. A lane is now woken after
every sync, ten times a second. At 54 µs a wake that is at most 1.6 µs a report, which was not measured apart.

## What did not work, and wrong guesses

- A library alone halves the stream and no more. The numbers change in their low bits, which leaves few repeated strings.
- I expected a track's correction of velocity to foretell its correction of place, and save 2.4 KB/s. At 0.45 s it lost 0.3, and at 0.25 s it about broke even.
- The first live run gave 18.8 GB, because the last list was not yet sorted, and so was written as it is. A change of the dossier's layout can do the same again, and
  `ARoundOfSteadyTrafficTakesUnderAnEighthOfItsSize` is there for that.
- Files of 32 times their copies had to grow in the first minute, and growing writes zeros. At 16 times, most pilot nodes stay within their first 2 MiB.
- `fallocate` was not used. It leaves extents unwritten, so each sync would also commit the file system's journal.
- Writing sectors of 512 bytes would take 1.7 GB off the count, and spare no flash.

## Letting screening evidence lag was not built

By the sizes above, syncing only second-tier dossiers in each round would log about 42 KB/s, or 5 to 6 GB a day, for less than half of the coder's CPU. But a restarted replica would
then hold another state than its version names, the register would need its rule for lost working state again, and each power cut would give a liar up to 2 s.
The deltas reach 10 GB without any of that. It is the way to 5, if that is ever needed.

Coding once at the leader would save two thirds of the coder's CPU, and most of the replication traffic. Followers would have to decode, which costs as much, or keep
chains of deltas, which standbys would then write too and a new leader would have to work through.

## The smaller faults

The log grew by `ftruncate`, so a sync into the hole also wrote metadata. It now writes zeros. Each start rewrote the newest entry in place, since the kernel's cache keeps
a page whose sync has failed. With `O_DIRECT` a start reads the device, and writes nothing. The metric counted values handed to the store, and is now the kernel's count for the process.

## Tests

`PowerCut` stops before every sync of the log, SQLite and the label, cuts the unsynced part at any byte or drops any of its sectors, opens what is left, writes to it and opens
it again. It does the same through the migration of each of formats 1 to 4. It does not reorder the creation and removal of files.

A migration drops the working copy of a dossier whose arrival the old release had not yet recorded. That is under 0.6 s of evidence that no scene showed, and the sender still has the dossier.

## A fault in the judge that this brought out

Fewer messages shifted the fault simulator's draws, and in seed 464 three random ghosts, 1.4 and 2.5 m apart, convicted an honest vehicle. A phantom that comes back "exactly" counts for
half a second more. But the pair had already moved onto the new sighting while it waited for the witnesses, so every return was exact. The pair now remembers that it came back elsewhere.
