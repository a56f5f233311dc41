# The gateway's speed

**The problem.** The pilot's 40,000 messages a second must pass on 2 cores unsigned and 4 signed, with at most 5 ms added to the p99. That p99 was 12.8 ms natively, 38 ms unsigned, and 96 ms signed, with 68% passed on.
The runs below are `bench/gateway/run` on a quiet machine of 32 cores. Its p99 leaves out the first 4 s.

## Where the time went

A probe split each message's delay at the kernel's time stamp and at the inbox. The 38 ms did not recur: the same design gave 18.7. Its parts had these p99s: 13.5 ms before the gateway, which is
about the native figure, 2.7 in the socket and 13.4 in the inbox.

So the added time is a queue. The shards were 85 to 89% busy, and at that load a few percent of speed move the tail by tens of milliseconds. With 4 cores the inbox's p99 was 1.1 ms.

My guesses were all wrong. The sweep of senders takes 0.5 ms, copying the tally takes none, and the fleet's timers are on time. Nor was it three threads on two cores.

## Each change

There was one run of each, so a few milliseconds mean nothing near saturation.

| change | cores, before and after | p99 in ms |
| --- | --- | --- |
| workers read the ports, with no intake thread; unsigned | 1.65, 1.65 | 18.7, 19.6 |
| the same, signed | 3.78, 3.68 | 43, 34 |
| thinned lists go whole, and not as deltas; unsigned | 1.65, 1.47 | 19.6, 14.0 |
| a sector is searched for only when the sensors have changed; unsigned | 1.47, 1.31 | 14.0, 13.7 |
| a table for each pseudonym | 4.02, 3.78, with 72% and 94% passed on | 96, 43 |

The first was kept because it halves the socket's p99, and has a thread less. Whole lists cost backhaul: a thinned report of the town takes 350 B where its delta takes 221, which is about 40 Mbit/s over the pilot.
The simulated fleet describes its sensors in every CPM. One that does so once a second paid a tenth as much for searches to begin with.

## The roofline for signatures

Four cores give 100 µs a message. The rest took about 45, and OpenSSL's P-256 takes 70 on this machine, so no tuning could fit.

A check multiplies the key by a number of 256 bits, which takes 256 doublings and about 3,500 multiplications in the field. But a pseudonym signs thousands of messages.
With 127 of its multiples in a table of 10 KB, it takes 37 doublings and 59 additions, or 945 multiplications. Each needs about 35 products of words, so one multiplier bounds a check at 33,000 cycles, which is about 10 µs.

| µs a check (`signatures_bench`) | P-256 | brainpoolP256r1 |
| --- | --- | --- |
| OpenSSL 3.0 | 70 | 390 |
| the table, in portable C++ | 39 | 43 |
| and reducing by the prime's few bits | 31 | 43 |

That is three times the bound, since g++ spends about 280 instructions on a multiplication. Inlining them all was slower, and so was BMI2, though those were timed on a busy machine.
Eight checks at once with AVX-512 IFMA might take under 10 µs each. It was not built: it needs batches across senders, and many machines lack it.

The arithmetic is our own. It handles no secret, so it need not take constant time. OpenSSL still checks certificates, each pseudonym's first message and the curves of 384 bits, and the tests hold the table to its verdicts.

## The result

| three runs each | cores | p99 in ms | passed on, with the start |
| --- | --- | --- | --- |
| native, two runs | | 12.8 | |
| unsigned, on 2 cores | 1.29 to 1.34 | 13.7 to 13.8 | 99.2 to 99.9% |
| signed, on 4 cores | 3.38 to 3.45 | 14.4 to 14.6 | 92.5 to 95.6% |

**Left.** All 4,000 senders appear within 100 ms, as after a restart, and each costs two checks in OpenSSL and 120 µs for its table. Messages with certificates are then shed, and their senders are refused until they attach one again.
The signed runs lose 0.7 to 1.2 s of messages. I put all of that down to the start, since the probe saw no later wait long enough to be shed. Signed, the shards are still 86% busy, so a slower machine will queue.

## Why the arithmetic stays our own

A review asked for OpenSSL's in place of the 400 lines of `geonet/tabled_key` and `geonet/residue.h`, unless the load needs them. It does, by the figures above. The pilot's 40,000 signed messages a second leave 100 µs each on four cores, of which the rest takes 45.
OpenSSL's P-256 makes that 115 µs, or 4.6 cores with no slack. Its brainpoolP256r1, which European senders may choose, makes it 435 µs, or 17 cores. The table needs 3.4 to 3.5 cores for either. Nothing was measured again.
It can go once a packaged library checks either curve in under 50 µs.
