# Scenes as deltas, and the last try sent twice

**Problem.** A small machine runs out of packets before it runs out of CPU, and at the 300-vehicle intersection every
report draws a scene of about 330 objects. A radio also loses datagrams, and with 50 ms of round trip there is time for
one resend. Each datagram of an answer is one more chance to lose it, so size and loss are the same problem.

**Options.** All five are in commit `91b4d37`, behind `drive --tactic N`.

0. Deltas against the scene that the client acknowledges.
1. Whole scenes.
2. Deltas, and an XOR parity datagram on answers of two datagrams or more.
3. Deltas, and the last resend that can still be in time goes to two contacts.
4. Deltas, with two thirds of the vehicles talking to followers, which relay, seal and send.

Live: `scenarios/intersection.toml` for 20 s (59,983 reports) on three nodes over loopback, on a shared 32-core AMD EPYC
virtual machine that was busy with other work. "Radio" is 1% loss each way and 50 ms of round trip. CPU differences under
about 8% are noise.

| option | down, per report | leader, followers: µs a report | p99 | radio: down | radio: fresh |
| --- | --- | --- | --- | --- | --- |
| deltas | 2.01 datagrams, 1,539 B | 115, 18 | 12.3 ms | 2.15, 1,683 B | 99.900%, 99.900% |
| whole | 4.00, 4,056 B | 121, 19 | 12.2 ms | 4.39, 4,426 B | 99.735% |
| parity | 3.01, 2,738 B | 120, 20 | 12.1 ms | 3.10, 2,840 B | 99.873%, 99.978% |
| last try twice | 2.01, 1,538 B | 124, 19 | 12.4 ms | 2.21, 1,742 B | 99.882%, 99.988% |
| followers | 2.01, 1,539 B | 115, 77 | 14.7 ms | 2.15, 1,664 B | 97.636%, 99.917% |

The first of each pair in the last three rows ran while the machine's load jumped from 18 to over 50, and the driver
itself sent up to 23 ms late, so all but whole scenes were run again. To take the machine out of it, the client's core
also ran on the simulated radio of `tests/client/rig.h`, with 700 synthetic objects (two datagrams as a delta) and
200,000 reports each:

| option | fresh at 1% loss | at 5% |
| --- | --- | --- |
| deltas | 99.939% | 98.90% |
| whole | 99.504% | 92.02% |
| parity | 99.965% | 99.30% |
| last try twice | 99.999% | 99.86% |

**Chosen: deltas, with the last try sent twice** (`428073d`). It costs nothing on a clean link and 3% more datagrams on
the radio. Parity costs half as many again on every answer, and does nothing for a lost *report*, which is a third of all
losses. Followers saved the leader nothing: taking a relayed request and returning its answer costs about what opening and
sealing does, and the leader's time goes on fusion. That version relays each answer apart. One that sent a frame to each
follower once was not built: all of the wire's code and all ciphers were about 11% of the nodes' CPU, and the kernel 25%.

**The encoding.** Objects are columns of 16-bit values. Positions are predicted from velocity, and the residuals are
packed in blocks of eight at the width of the largest. An entropy coder would be smaller, but works a value at a time,
and a scene has 14 values an object. It was not built.

**A wrong guess.** We estimated 3.4 bytes an object, just one datagram at the intersection. Synthetic scenes take 2.8.
Real ones take 4.1, because 5% of objects are new in each scene and a standing pedestrian's heading is noise. Coarser
fields did not get 331 objects under the 1,130 bytes of one datagram, so they were not kept:

| each on top of the last | bytes |
| --- | --- |
| as shipped | 1,374 |
| witnesses capped at 7 | 1,283 |
| existence in steps of 0.05 | 1,250 |
| 16 headings for pedestrians | 1,224 |
| no headings at all | 1,050 |

Reports went the other way. At 24 bytes an object, a fifth of them took two datagrams (1.19 and 905 bytes a report).
Boxes in steps of 2.5 cm, and one byte each for an object's heading and sigma, made it 1.10 and 757 (`0d3718c`).
