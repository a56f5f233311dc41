# Reports as deltas, and scenes in Rice codes

**Problem.** A vehicle in the pilot moved 1,686 bytes a report: 827 up and 859 down. Redundancy would double that, so it had to be paid for first.

## Where the delta lives

| option | built | verdict |
| --- | --- | --- |
| On the last report that was sent | no | One loss breaks the chain, and mending it takes the round trip that we set out to save |
| On state that the region replicates | no | Survives a failover, but adds a kilobyte a vehicle to every round |
| On a request that this node acknowledged, under its ticket | yes | The base lives and dies with the ticket. Whatever made 0.5.0 send a certificate now also makes the report whole, so no fault needs a new exchange |

The delta turns bytes into bytes, and the rebuilt request goes through the old decoder. So there is one place that validates a report, and a relay between nodes is unchanged.
A CRC of the rebuilt bytes covers what the ticket can't: two clones of a running client, whose reports of one number differ.

## The code for the tables

Bytes on recordings of the pilot, and microseconds on a busy 32-core AMD EPYC, by `wire_report_size_bench` and `wire_scene_size_bench`.

| a request of 37 objects | bytes | to read the delta |
| --- | --- | --- |
| whole | 735 | |
| blocks of eight, as scenes had | 280 | 1.2 |
| runs in Exp-Golomb codes | 286 | 2.6 |
| Rice codes, with no runs in dense columns | 256 | 2.1 |
| the same with no ids, matched by place | 251, of 660 | 2.3 |

| a scene's delta | blocks, or runs past one datagram | Rice codes | to write each |
| --- | --- | --- | --- |
| 55 objects | 303 | 233 | 1.4, 2.3 |
| 143 | 623 | 458 | 3.2, 3.8 |
| 229 | 962 | 734 | 4.8, 5.6 |
| 352 | 1,279 | 1,159 | 15.2, 8.7 |

Live, deltas of reports alone save 491 bytes and Rice codes for scenes 198, which leaves 997. Cropping to 60 m saves 289 more. The aim of 700 is missed by 8 bytes.

The first Rice writer took 7.2 µs at 143 objects. It had only a quarter more instructions than blocks, but a `min` had become a branch. A table of small codes, and four codes to a word, brought it to 3.8.
Ten settings of the code's shape differed by 3% in size, so we took the one that calls a column dense soonest, which is quickest.

## What it costs

A node opens and decodes a report in 3.5 µs where it took 2, with everything in the cache. In a live pilot on a loaded machine, the wire's code went from 8 to 17 µs a report, since little is in the cache there.
That works against halving the node's cost. Blocks for reports would give back 1 µs for 24 bytes. Keeping bases as columns would skip two of three passes, for a second decoder of reports. Neither was taken.

## Crops

A cropped delta needs the client's cropped base. The client echoes that scene's window, and the node cuts it again from the whole frame, so nothing is kept for each client and a front can do it too.
Each crop is coded apart, where whole scenes share an encoding. In the pilot that was within the noise: 177 µs a report against 174.
The head keeps the whole frame's digest, so one frame number still names one scene.
