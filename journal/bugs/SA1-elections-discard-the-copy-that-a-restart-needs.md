# SA1: elections keep discarding the copies that a restart needs

Found by an independent tester of the store.

**How it showed.** Five nodes on lines of 5 Mbit/s held a region of 2 MB, and lost their power 0.3 s apart. They then held 15 to 23 elections in 45 s, and 9 of 13 such restarts never served.

**Cause.** There were three. A restart empties the trail, so a member that was one round behind was sent the whole state. The leader's signs of life waited behind that one message, so it was deposed. And a copy of an
old epoch was refused as it arrived, so the next leader began again.

**Fix.** A whole copy of over 32 KB is cut into slices at keys that their hash picks, and each is named by its digest. The message is sent as a manifest of those. The receiver cuts its own copy in the same way, asks
for what it lacks, and then takes the message as if it had been long on its way. The model already allows for that, so no safety rule changed. Appends, promises and a vouch's rescue all go this way.

- Copies that differ by a round share nearly every slice.
- Slices outlast their manifest, so another leader goes on where the last one stopped.
- A follower doesn't give up on a leader whose copy it is fetching, and a candidate that is fetching one doesn't call itself stalled.
- `status` says that the copy is on its way, and no longer advises a vouch.

| option | verdict |
| --- | --- |
| a longer backoff | Not built. Some size and line outlasts any limit |
| store the trail | Not built. It changes the format, and does nothing for a member that was away for over 6 s |
| numbered pieces of one version | Not built. Each election makes a new version |
| **slices named by content** | Chosen. The digest is BLAKE2b, since vehicles choose some of the bytes |

**Beside 0.6.0.** Each message says whether its sender takes manifests, in a field that 0.6.0 ignores. A node that doesn't gets one message, as before, so the fault is gone only between upgraded nodes.

**Cost.** Three bytes in each message between replicas. A large copy takes a round trip for each 256 KB, and both ends hash it.

**The same mistake elsewhere.** With slices, a region that 6,000 vehicles had just left was back 0.1 s after a power cut, on lines of 1 Mbit/s, and then held 12 elections in 15 s. Each leader's first round had 108 KB of working
state, and that too outlasted its sender. A link cuts any long message into parts, and each part from the leader now counts as a sign of life. That holds only for a new leader, so one whose own line narrows is still replaced.
Counting parts only after a backoff was tried first: the region was then handed back to the deposed leader, and lost again, every 11 s.

**Tests.** `tests/replica/large_copies_test.cpp`, `LoseNoCommitWhereCopiesCrossInSlices`, the simulator's `--evidence`, and `test_a_large_region_restarts_over_narrow_lines` in `tests/live/test_large_recovery.py`.
