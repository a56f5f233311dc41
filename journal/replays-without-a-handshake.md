# Replays, with no handshake and no clock

**Problem.** A vehicle changes node about every 20 s, and 300 change at once in a failover, so the first datagram to a node
must carry a report. Replays must be ignored, since an honest vehicle's old reports would make it look like a liar. A
vehicle's clock may be wrong, and its client may restart with no memory. A node that knows nothing of a sender can't meet
all of these: a first datagram and its replay look the same.

**Options.** These were weighed on paper. Only the last was built.

| option | fails when |
| --- | --- |
| a timestamp, and a window round the node's clock | either clock is wrong: the vehicle is shut out |
| one counter for each vehicle | the client restarts, or it must write to disk before it sends |
| a challenge before any report counts | always, by one round trip at each new node. On a 50 ms radio a failover then misses its deadline |
| a random run for each start, with a counter window for each run | the node forgets the run: then all of it can be replayed |
| runs, and a ticket from the node that later datagrams must carry | the node forgets the run, but only its certified datagrams can be replayed, once each |

**Chosen: runs and tickets.** Certified datagrams are the first to a node, resends and introductions, and the region
refuses an old report by its sealed time. The ticket also replaces the certificate, which saves 132 bytes, and lets a node
drop noise with one look-up.

**What the ticket cost.** A restarted node ignores its old tickets in silence, so the client must notice. Twice it didn't.
After a spell of long delays its patience grew past the gap between tries at a seed, whose answers settled each report
before the timer rang. The fault simulator found that in one of 50,000 seeds (`8c717ec`). Reading for the same cause found
another, with a fallback's answers in place of the seed's (`427b4f1`).

**Signature checks.** A new sender costs a signature check and a key agreement. A budget for all checks would let a forger
starve newcomers, and would throttle a city starting up. So only failures are charged, first to their address and then
to the node. Live, one vehicle sending 2,000 reports a second into the 120-vehicle town left the others all fresh, with a
p99 of 10.8 ms against 11.2 ms without it.

**The cipher.** Microseconds to seal 560 and 850 bytes, with a new key each time, on a shared AMD EPYC virtual machine:

| | ChaCha20-Poly1305 | AES-256-GCM |
| --- | --- | --- |
| libsodium 1.0.18 | 0.8, 1.7 | 0.6, 0.9 |
| OpenSSL 3.0 | 1.4, 1.4 | 1.1, 1.2 |

We expected OpenSSL's AES to be several times faster, but its cost for each call eats the gain at these sizes. libsodium's
would save about 1 µs a report, and runs only on x86, which many vehicles are not. ChaCha20-Poly1305 stays.
