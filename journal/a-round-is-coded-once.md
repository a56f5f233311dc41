# A round is coded once, and what else a node spends around its engine

## The problem

A report cost 293 to 301 µs on 120 nodes, against 0.5.0's 215. The target was 0.6 of 0.5.0, which leaves 75 µs for all that is not fusion and trust. **That is missed.**

Unless a table says otherwise, figures are of the pilot scaled to 533 vehicles on 16 nodes, on a shared 32-core EPYC at a load of 20 to 120. Variants ran at the same moment, and
their CPU was read over the same 20 s. Two runs of one program differed by up to 1%, and by more when the machine stalled.

## Where it went

| µs a report, by samples, at a load of 22 | 0.5.0 | 7b31d636 |
| --- | --- | --- |
| tracker, sight, trust and fusion | 76 | 108 |
| the store's own code | 1 | 37 |
| writing and syncing, in the kernel | 15 | 5 |
| all else | 113 | 117 |

So it was the judge's new mechanisms and the store's coder. The coder took 23 µs offline, where its tables stay cached. Rousing a lane after each sync did not show.

## The roofline

A node with one region takes 333 reports a second. In that second it woke its lane 143 times and its other threads 33 times, made 192 writes to links, and synced 12 times. Its
messages were 69 empty batches to neighbours, 41 batches of views, 22 rounds of 21 KB, 22 answers to those, 14 polls and echoes, and 15 others.

Frames 10 ms apart and ten syncs need 120 wakes. Saying within 100 ms that a scene is whole needs those 110 batches, and the rounds need 44 messages. At the 54 µs and 50 µs that were
measured for a cold wake and a cold exchange, that is 43 µs a report. A datagram each way with its cipher is 17, and ten syncs are 5. So these rules cost 65 µs before a byte is parsed,
cut or coded. Only a longer beat or a weaker promise of wholeness lowers that.

## Coding once

| design | why or why not |
| --- | --- |
| A quicker coder at all three members, by packing bits | Not built. The log had no bytes to spare |
| The leader's adaptive stream, which followers append | Not built. A reader needs the stream from its beginning, so a skipped round or a turn of the log breaks it |
| **Fixed odds, kept as a value of the region's state** | A coded round then depends only on the state before it. Standbys, copies and new leaders get the odds as they get any value |
| Sending only the coded bytes, with followers decoding at a takeover | Not built. By the profile it saves 8 µs more, and most of the backhaul. A replica would no longer hold the state that its version names |

Followers still get the plain changes, so the register and its model are as they were. The coded bytes ride beside them, which makes a round 13% longer on a link. The manual's figures for the backhaul rose by a tenth for that, by calculation. The bytes end with a hash of the
state that they were coded against, and a store that has another state codes the round itself.

The leader counts symbols as it codes, and saves 3.7 KB of odds after 2, 4, 8 and so on rounds, and then every 1,024. Offline, on four nodes' captured writes, each row adding to the one above:

| | bytes a dossier, in 45 s | in the last 15 s |
| --- | --- | --- |
| the adaptive coder | 85.7 | |
| fixed odds, renewed after 4, 16, 64 and 256 rounds | 99.0 | 92.5 |
| renewed twice as often, with a last list's moves foretold by others in the same lane | 94.2 | 92.3 |
| five floats stored to one part in 2,000, and a timer's steps foretold | 87.0 | 85.1 |
| the moves foretold by the old tracks instead | 84.4 | 82.2 |

The broad Beta is rounded against its vehicle. Catches and the accused were the same in every cell of the four generators. Odds that adapt at once would save 3 bytes more.
Matching all of a list's places by distance, without first taking those that stay, cost 0.7 bytes. Coding takes 7 µs a dossier with cold caches. Inlining it all and unpacking without branches gained nothing.

## Each change alone

| | CPU, against the commit before |
| --- | --- |
| coding once | 0.92 |
| a busy lane naps through an empty beat, a round goes in one write, and its changes in one field | 0.95 together. The run that was to part them stalled, and gave 0.94, 1.05 and 0.96 |
| the disk's thread wakes only to sync, two copies of a round go, and a last list is sorted by counting | 0.98 and 0.95 together, in two runs |
| code on shared huge pages, with libsodium, protobuf and jemalloc linked in. Not kept | 1.01 and 0.99 |

These ran on the whole program afterwards, so they have the same day's changes to the judge and the radio too:

| against 0.5.0, at a load of 70 to 90 | CPU before | after | GB a day before | after |
| --- | --- | --- | --- | --- |
| 16 nodes, seed 4411 | 1.30 | 1.13 | 9.3 | 9.1 |
| 16 nodes, seed 902 | 1.22 | 1.01 | 9.5 | 9.4 |
| 3 nodes, seed 902 | 1.37 | 1.13 | 54 | 57 |

The last row's extra writes were not traced. Each copy of a region now has its codebook. Two thirds of a node's CPU are still outside fusion and trust.

Link-time optimisation has gained nothing in four earlier tries, and was not tried again.

**Wrong guesses.** I took the polls for a fifth of all messages, and they are a fourteenth. Half of all reads of a link find nothing, since Asio tries one before it waits, but a warm call costs too little to be worth
a reader of our own. What costs is each cold start, and the profile of what is left is flat.
