# Parked dossiers are on the disk (Z16)

A departed vehicle kept 5 to 12 KB of a node's memory for good. Its dossier was in the leader's custody, in each member's copy, and again in the log's own picture of that copy.

| option | why not |
| --- | --- |
| shrink a parked dossier to under 200 bytes | it would drop evidence, and three copies would still be too many |
| map a file, and keep views into it | a page fault would wait for the disk on a report's path |
| keep them in the log, with an index of offsets | each turn would copy them all, or the log would become a storage engine |
| commit them to SQLite with the round | two syncs for one commit, and no way to make the two atomic |
| **commit them to the log, and move them to SQLite later** | chosen |

Only the last was built. The log overrides the table until it has dropped a change, so no step needs to be atomic with another. The log also has the sum of each region's hashes, so a table
from another moment is noticed. A replica keeps each key with a hash of its value. So a home knows without the disk who is a newcomer, and a whole copy rewrites only what differs.

A whole copy reads the region's dossiers back first, and is then sent as ever. Filling in a message on its way out would have let reminders overtake it, and sending in parts would have changed
the register's protocol. The price is that a copy is still one message, of at most 1 GiB, and that its lane is busy while it is made.

## What it took to get the memory back

Three nodes were given 500,000 parked dossiers of about 450 bytes, in six regions. Each then lost its disk in turn, and had all of them again within 2 s of its start.
Afterwards the nodes were 155, 168 and 176 bytes larger for each vehicle, in one run. Before the buffers below were let go, it was 167 to 394.
With 200,000 it was 216 to 416 bytes, so up to about 60 MB of it does not depend on the count. I had guessed 24, and did not trace the rest.
One node's size crept up again in steps of about 12 MB, which looks like the kernel joining purged pages into huge ones. So the first figures may rise in the same way over minutes.

The allocator never gave pages back, so one whole copy would have undone it all. It now does once over 24 MB has lain idle for 5 s, and keeps 16 for a takeover. Mailboxes, outboxes and hosts kept
buffers as large as the largest copy that had passed through them.

## What is left

With 10,000 real vehicles that enrol in twenty batches, report for 2.5 s and leave, a node still grows by about 3 KB for each. A heap profile at the end of that run has 37 MB alive, and dossiers are not among its large items.
The cluster file's enrolments are 7.6 MB for 12,000 vehicles, and stay. The senders' keys are 6.5 MB, and go after five minutes. The rest of the growth is pages that the allocator holds.
