# Replicas are stored in SQLite

Every replica rewrites a value of 10 to 150 KB ten times a second, and syncs it before it answers. A node of the pilot on
eight machines has 45 replicas, and one on 120 has three. The whole CPU budget is 50 us a report, so the store's share
matters. It must also notice damage, and survive being copied while open.

The benchmark is `bench/storage` in 6ac5cca: paced writes, one sync for each group, six seconds a case, on a shared
32-core AMD EPYC virtual machine with ext4. "Ring" is one `write` and one `fdatasync` with no way to recover, as a floor.
Each cell is CPU for a value, median sync time, and bytes written for each byte stored.

| | 20 KB, 1 a sync | 20 KB, 5 a sync | 20 KB, 15 a sync | 150 KB, 1 a sync | memory |
| --- | --- | --- | --- | --- | --- |
| ring | 166 us, 0.3 ms, 1.4 | 52 us, 0.5 ms, 1.1 | 32 us, 0.9 ms, 1.0 | 360 us, 0.7 ms, 1.4 | 11 MB |
| SQLite WAL, 4 KiB pages | 268 us, 0.4 ms, 1.8 | 108 us, 0.8 ms, 1.3 | 78 us, 1.6 ms, 1.2 | 777 us, 1.1 ms, 1.2 | 13 MB |
| SQLite WAL, 16 KiB pages | 265 us, 0.4 ms, 3.7 | 109 us, 0.9 ms, 1.7 | 54 us, 1.3 ms, 1.4 | 689 us, 1.1 ms, 1.4 | 13 MB |
| LMDB | 263 us, 0.5 ms, 3.3 | 109 us, 1.0 ms, 2.7 | 43 us, 1.2 ms, 2.6 | 579 us, 1.1 ms, 1.6 | 12 MB |
| RocksDB | 352 us, 0.6 ms, 1.3 | 165 us, 1.3 ms, 1.2 | 94 us, 1.8 ms, 1.1 | 1,238 us, 1.7 ms, 1.1 | 28 MB |

The library matters less than the number of syncs, each of which costs 150 to 200 us whatever it holds. So one thread
commits whatever all lanes have gathered. I planned to space syncs 10 ms apart as well, and dropped that: a node's regions
commit on one beat, and it made only about 70 syncs a second as it was.

LMDB is the cheapest in big groups, but writes about twice the bytes, syncs twice for a commit, and follows pointers in a
mapped file unchecked. RocksDB writes least, and costs the most CPU, 15 MB more memory and six more shared libraries.
SQLite is near the best on every count, and reports damage as an error.

Real values were nearer 30 KB. At six a sync, pages of 4, 8, 16 and 32 KiB cost 137, 115, 109 and 100 us. Alone, they wrote
1.5, 1.8, 2.4 and 1.6 times the value. The store used 8 KiB until a round [shrank to 15 KB](cpu-per-report.md), and now uses 4.

## One row for a round

A round was three rows of changing sizes, and the header a fourth. Each rewrite freed and took pages, and touched leaves that it
shared. They are now one row, padded to whole pages, which SQLite overwrites in place (3526453). It must be an upsert: after
`REPLACE` the log still had the free list's pages in every commit. With 1,400 vehicles on three nodes, writes fell from 9.0 to
7.8 MB/s, and on 120 nodes from 94 GB a day to 52, with the regions redrawn too. I expected half on the former. I had taken a round
for 9 KB from a count that included the start, and it is 15: what is left is 1.4 bytes for each byte stored.

So the rest must come from the round, of which tracks are over half.

| option | result |
| --- | --- |
| Tracks and existence beliefs in every second commit (873f577) | 19% fewer bytes. But a ghost is refuted only once that is committed: those shown rose from 9.7% to 11.1% of objects at the intersection |
| In every third | 24% fewer, and 12.4% |
| Tracks as changes to an earlier round's | Not built. In a rolling upgrade an older node would take over from the earlier round |
| Sending the second follower every fifth round | Not built. It would save up to a quarter, and leave the third copy behind just when two disks are lost |

Scenes come before disks, so every commit still has the tracks.

## One checksum for a replica

SQLite checks its log but not its pages. A checksum on each row would miss a lost row, and a copy of a running store, whose
two files come from different moments. So a replica's header carries one XXH3 checksum over itself and the sum of its
entries' hashes, which a write updates without reading anything. A store that fails it is set aside whole, and the node
recovers as blank. Salvaging the sound regions would save one transfer, from a disk that has just been caught out.

A failed sync leaves the kernel's cache in doubt, so the store is never used again in place. Once a probe file syncs, the
node starts afresh inside the same process and doubts its disk, as after any start.

## The record moves to a log

All the above is about formats 1 and 2. Once [only the record is synced](sync-only-the-record.md), a sync carries a few small
keys, and a B-tree's pages are nearly all of what it writes. Both stores were run side by side, with 500 vehicles on 16 nodes,
each cluster on an ext4 loop device of its own whose sectors were counted for 60 s.

| store | GB a day a node | CPU a report |
| --- | --- | --- |
| 0.3.0, run later | 62 | 240 us |
| the record in SQLite, and working state in files (31214d8) | 36 | 203 us |
| the record in an append-only log, the same (a72115a) | 4.9 | 195 us |

SQLite was far worse than the 7 to 16 GB that a prototype had suggested. My guess is that a checkpoint touches
many leaves, now that each dossier is a row. I neither confirmed that nor tuned it.

The log is two files that take turns, and not one ring, because a record can outgrow a ring. Each entry names the oldest that is
still needed, so a gap is damage and only the last entry may be torn. Records are copied a few with each sync, so no commit waits
for a whole store. Entries are padded to pages. Writing single sectors would lower the count at the device and spare no flash.

| where to hold working state | why not |
| --- | --- |
| in the log, unsynced | the next sync writes it all |
| in /dev/shm | no writes at all, but a container's restart loses it, and it outlives a deleted data folder |
| in a mapped file, from the lane | saves a thread's wake-up, but a page fault can wait for the disk on a report's path |

None of those was built. Two overwritten files for each replica cost about 0.6 GB a day in write-back, by their sizes.

The aim of 3 GB is missed. Of a node's log, 62% was checkpoints of dossiers at 335 bytes each, and a third was padding. Deflating
each entry of two real logs saved 18% of their pages, which would not reach the aim, so it is not done.
