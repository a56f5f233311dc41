# A second pass at what a node spends around its engine

## The problem

The port needs a report to cost 130 µs, and it cost 221. About half of that is outside fusion and trust. **This pass found no gain that shows in a live run.**

Variants ran at the same moment on a shared 32-core AMD EPYC, each with its own cluster, for 10 or 12 s after 6 s of warm-up. Dense is 1,200 of the pilot's vehicles on 3 nodes, and
sparse is 533 on 16. The small port is 1,670 senders with no yard on 3 nodes, over a radio of 50 ms and 4% loss. Copies of one program differed by up to 2% at a load of 30.

## Where it goes

| % of a node's samples, with all that each calls | small port, 186 µs | sparse, 291 µs |
| --- | --- | --- |
| the engine: judging, views, cuts and the ends of rounds | 44 | 35 |
| datagrams, in the kernel | 10.3 | 9.0 |
| opening and sealing them, with deltas and spares | 7.9 | 4.9 |
| quantising and coding scenes | 5.6 | 2.4 |
| saving and coding rounds | 7.8 | 6.5 |
| the disk's thread | 2.3 | 5.5 |
| links' calls and ciphers | 2.6 | 7.5 |
| sleeping and waking | 2.5 | 5.7 |

No line of our source has 1%. The allocator has 2 to 2.5%, and copying and clearing memory 2%, of which no caller has over 0.2. Nine tenths of the heap are already on huge pages.
A sparse node spends about 190 µs outside its engine. That is three times the 65 that [its wakes, messages and syncs cost by themselves](a-round-is-coded-once.md#the-roofline).

## The compiler

The node's libraries were built again with g++ 12. The profile came from live runs of all three kinds.

| µs a report | dense | dense, another seed | sparse |
| --- | --- | --- | --- |
| as it is | 156.7 | 160.0 | 280.9 |
| `-flto -fno-pic -no-pie -fno-plt` | 156.7 | 160.8 | 281.1 |
| the same, guided by a profile | 151.9 | 157.6 | 266.4 |

Link-time optimisation gains nothing, once more. A profile gains 2 to 5%, for a second build and a live cluster in every build, so it was not taken. Warnings were off, so some functions may have lacked their profile.

**My first runs of both measured nothing.** lld passes over g++'s intermediate objects without a word, and took the ordinary libraries that followed them. The two programs' equal sizes gave that away.

## The cipher

libsodium makes ChaCha20's blocks eight or four at a time, but makes the authenticator's key and a text's last blocks one by one. Asking it once for whole batches, and then for the tag, gives the same bytes.

| ns to seal, with warm caches | 40 bytes | 100 | 250 | 500 | 800 | 1,150 |
| --- | --- | --- | --- | --- | --- | --- |
| libsodium's XChaCha20-Poly1305 | 529 | 692 | 1,092 | 1,620 | 1,449 | 1,552 |
| the key stream in one call | 401 | 404 | 464 | 876 | 1,047 | 1,479 |
| Poly1305 alone | 93 | 144 | 228 | 386 | 618 | 895 |
| OpenSSL's AES-256-GCM, with its key already set | 193 | 203 | 257 | 309 | 561 | 746 |

By the profile that is about 1% of a node over a lossy radio, and nothing for a crowd's full datagrams. AES-GCM has no room for [our nonces](nonces.md).

## Live

Each row adds to the one above, so none was timed alone. The machine's load was 60.

| the small port, in two runs | µs a report | p99, ms |
| --- | --- | --- |
| before | 161.9, 167.9 | 95, 108 |
| that cipher, and an answer sent with its spares as one run once a lane has not rested for 10 ms | 162.1, 163.1 | 134, 152 |
| fetching a scene's base and a sender's keys ahead | no result, 161.1 | no result, 101 |

The run with no result was not traced. The rest is within the noise of such a load, so the joined runs and the fetching were not kept. I did not count how often those lanes were short of time.
Joined runs may still pay in the whole port after a zone is lost, where sending is about a tenth of a node. A virtual network may lose such a run as a whole.

Fewer empty batches to neighbours, only coded bytes to followers, and bases kept as columns were not built. Rebuilding a report from its delta is 1.3% of a node, which bounds the last.

None of the three changes is in the product. Their commits come just before "Take out three changes that showed no gain". The cipher is worth taking up again, with a quiet machine to time it.
