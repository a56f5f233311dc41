# Enrolments stay in the cluster file's bytes

**The problem.** One `enrol` or `revoke` among 40,000 took 1.3 to 1.9 s on 120 nodes, against a target of 1. A departed vehicle kept about 600 bytes of enrolment in each node, against 200 for everything (Z16).
Each vehicle had 114 bytes of the file, of which two thirds were its act in the history, and was decoded into three containers for every version.

| option | result |
| --- | --- |
| nodes decode a lighter cluster than commands do | Not built. Commands read nodes' copies, and signing a light one would lose the history |
| store a change after the file, and not the whole file | Not built. 120 syncs of 5 MB took only 0.25 s together, a damaged tail would undo a revocation, and an erased name would stay |
| map the file | Not built. A page fault would wait for the disk on a report's path |
| **index the enrolments where they lie** | 12 bytes each. A draft keeps its changes beside them, and unknown fields survive with no more code |
| **compress acts of enrolment, 1,024 at a time** | The file fell from 4.5 to 2.1 MB. Only the audit, an erasure and a few rare paths open them |

The command's registry now looks into the same index, where it copied every enrolment twice, and names in ASCII skip the Unicode tables. The changes were timed only together.

| one `revoke` among 40,000, on 120 nodes | before | after |
| --- | --- | --- |
| a node's CPU, in one profile | 200 ms | 38 ms |
| the command's CPU | 0.67 to 0.76 s | 0.26 to 0.35 s |
| its time, and that of `enrol`, in five runs | 1.9 to 2.5 s, at a load average of 65 | 0.8 to 1.3 s, at one of 230 |

A third of what is left, on both sides, is libsodium's hashing.

## Memory

`bench/departed.py` sends a thousand new vehicles every few seconds to one node, and then waits the five minutes for which a node remembers a sender against replays. That guard is unchanged. Each row is one run, and gives the growth in resident bytes for each vehicle.

| | as the last leave | 5.5 minutes later | the node after a restart |
| --- | --- | --- | --- |
| before, 40,000 | 3,834 | 4,392 | 96 MB |
| after, 40,000 | 2,573 | 1,920 | 81 MB |
| after, 160,000 | 1,482 | 1,876 | 97 MB |

So a restarted node takes about 130 bytes for each further vehicle. By count it is about 170: 55 in the file, 12 of index, 19 for the certificate and 88 for the parked dossier's stub.

**A node that runs on still misses the target nine times over, and enrolments were the wrong guess.** The node of 160,000 grew by 63 MB while it was idle. It then had 356 MB of anonymous memory, of which 258 were huge pages, while jemalloc counted 133 MB as resident and 93 as in use.
The node gives idle pages back, and it seems that the kernel then joins each 2 MB that still has a live page into a huge one again. So a node drifts back to its peak, which the senders of five minutes and the copies of each new cluster file set.

That is not all of it. With `MALLOC_CONF=thp:never`, 40,000 still left 1,538 bytes each, or 61 MB, which is about the fixed part that [parked dossiers](parked-dossiers-on-the-disk.md) showed and nobody has traced.
Turning huge pages off after a purge was not built. They save a tenth of a node's CPU, and that cost was not measured against this gain.
