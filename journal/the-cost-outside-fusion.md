# What a report costs outside fusion and trust

## The problem

A report cost 1.22 times 0.3.0's CPU on 8 nodes and 0.92 on 120, against targets of 0.8 and 0.65. These are shares of live nodes' samples, kernel
included, at fdd1628, turned into microseconds by the same runs' totals. The machine was shared. The floor is [the roofline's](roofline.md).

| us a report | floor | 8 nodes | 120 nodes |
| --- | --- | --- | --- |
| a datagram in and one out, in the kernel | 6 | 8 | 15 |
| opening and sealing them | 6 | 4 | 6 |
| reading the report, and cutting and coding frames | 8 | 14 | 14 |
| links, with the coding of views and rounds | 8 | 17 | 45 |
| waking | 5 | 1 | 20 |
| the disk thread | 4 | 8 | 16 |
| fusion, trust and the rest | | 58 | 78 |

Only links, waking and the disk were far from the floor. A round was 400 bytes a vehicle (dossiers 220, tracks 143, stamps 35), with a key for each dossier. With one
region a node, a message cost its two ends 49 us whatever it held, since each finds its caches cold.

## Each change alone

Consecutive commits ran side by side on an idle 32-core EPYC, each with a cluster of its own, three times for 10 s. The city was 36 of the pilot's regions
with 1,200 vehicles, on 36 nodes (sparse) and on 3 (dense). Cells are the ratio of the means to the commit before. Sparse runs repeat to 1%, and dense ones to 3%.

| kept | sparse | dense |
| --- | --- | --- |
| a round's dossiers as one value (319cf06) | 0.976 | 0.982 |
| the working files stay open (5cd552a) | 0.988 | 0.970 |
| libsodium for a link's batches under 4 KB (eaef863) | 0.987 | 1.003 |
| the feed gathers for 100 ms, not 50 (203ece8) | 0.996 | 1.003 |
| under eight views wait 40 ms, not 20 (d11aad5) | 0.976 | 0.995 |
| **all five** | **0.926** | **0.953** |

The p99 did not move. The last makes what is seen across a quiet boundary 10 ms older on average.

| not kept | result |
| --- | --- |
| Quantising a scene by transposing eight objects at once (e61b244) | 1.5 to 1.2 us alone, and 1.000 and 1.007 in nodes, where the frame's memory is cold. That commit's use of the processor's bit instructions stays: a delta of 500 objects takes 17 us in place of 20 |
| Prefetching a sender's keys and a round's dossiers (fd7ab1d) | 1.002 and 1.006 |
| Link-time optimisation | 1.009 and 0.999 |
| Linking protobuf, libsodium, jemalloc and libstdc++ statically | 0.998 and 1.006 |
| The same, with the program's code copied to huge pages | 1.086 and 1.020, probably because each process then has its own copy in the shared cache |
| Serving a beat's reports in order of region | 0.985 dense, on the shared machine, where runs differed by 3% |
| and cutting each region's frames as soon as its reports are in | 1.006, and the p99 rose from 19 to 27 ms |
| Prefetching a whole slice's vehicles in three passes | 0.994 dense, on the shared machine |
| A beat of 5 ms for busy lanes, for the sake of latency | 1.064 dense, on the shared machine. The p50 fell from 7.4 to 6.3 ms, and the p99 from 14-19 to 13-15 |
| OpenSSL's cipher for the node's datagrams, a third time | Ciphers fell from 5.6 to 4.7% of the dense samples, and stayed at 6.3% of the sparse |

The last eight were build options or patches of a few lines, and are not in the history.

**I guessed wrong twice.** The profile promised 20% for this list, and 5 to 7% came. And I expected a lane's regions to evict each other, so that order or
prefetching would matter. Neither did. What gained was work that was no longer done, and no single piece of what is left is over 2% except the kernel's datagrams, the ciphers and the cut.

What would still gain a tenth each costs something that a city would notice: a beat of 20 ms, or working state every second round. Neither was built.

## Writes

Of the log of a node with one region, 49% was dossiers and 46% was padding, in about seven syncs a second. The process's own account is given, for the same small city.

| option | GB a day at a crossing each 63 s, and each 20 s | |
| --- | --- | --- |
| as it is | 3.8 and 5.3 | |
| each beat takes a third of a long checkpoint (c1e9381) | 3.6 | It needs a timer on every dossier. Regions differ so much in size that most gain no page |
| a sync beat of 900 ms (9f1086d) | 3.6 and 4.6 | Every new vehicle and rise of trust would wait for it |
| standbys every 9 s (not built) | about 3.3 and 4.7 | A standby would be three times as slow to notice that the rest are gone |

None reaches the aim of 3, and none is kept. At the higher rate a node syncs eleven times a second, and those pages alone are 4 GB a day.

One change adds syncs (5ee1947). A change of timing made the test of a power cut in the middle of a lie fail on a fixed seed. Over 240 seeds the old timing failed it as often:
the last steps of shown trust are each over half a second of evidence, and five seeds lost one. Below 0.7, a fall of 0.04 is now synced, and none does.

## A cold start

A profile of 30 of the 120 nodes in `drive`'s first half second found two faults that any cluster has.

- A node drew each area of the map when a report first needed it: 7 ms in a region's first frames, and again in every takeover. It now draws them in the background when it starts (ecba1d1).
- Every peer that announced a new cluster file was asked for it, and each sent a whole copy. Publishing 4,000 vehicles kept 20 cores busy for 0.3 s, two thirds of it in those copies. Peers are now asked in turn (ec5b204).

| three runs each, on the idle machine | before the areas were drawn early | after |
| --- | --- | --- |
| reports sent over 5 ms late, of 80,000 | 8,500 to 12,200 | 5,900 to 9,200 |
| the latest, ms | 90 to 133 | 64 to 90 |
| p50 and p99 in the first quarter second, ms | 26-33 and 54-69 | 4-5 and 21-65 |
| in the second | 48-86 and 104-156 | 25-55 and 77-128 |

**The second quarter second is still late.** `drive`'s threads were runnable, and not blocked, for over nine tenths of it. The nodes then take two and a half times their steady CPU, for
links to the homes and for the syncs that create 4,000 dossiers, and Linux gives `drive` one session's share against their 120. Starting the nodes in one session would
favour `drive`, and would let any other busy program starve a local cluster, so it was not tried.
