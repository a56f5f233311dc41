# Frames across a client's restart

A check of the clients' record found 136 frames below an earlier one of the same vehicle, each after its client had
restarted in a partition or an outage. A lone follower and a deposed leader both send degraded scenes, from number ranges
that neither can order against the other's, and the client's memory of its last frame had gone.

| option | what it costs |
| --- | --- |
| nodes remember what each vehicle was given | the nodes that matter are those that can't hear each other |
| numbers from the time of day | order would rest on clocks |
| a new client takes no degraded scene until it has had a trusted one | a vehicle that starts in an outage gets nothing |
| **a file on the vehicle** | one 32-byte write for each new source of frames, and somewhere to write |

The file is the default, and the third option serves a vehicle with nowhere to write. The first two were rejected on paper.

One source's numbers rise by themselves, so only a change of source is written, before its first frame is delivered. A thread
syncs it, and a power cut within that one sync can still lose it. We first wrote every frame, which was too many system calls
for `drive`'s thousands of vehicles, and so left `drive` with no memory. It now shares the mechanism, without the syncs.
A run that ends in order also writes its last frames, since old disks can use a source's numbers again (bugs/FK5-frames-taken-twice.md).

Entries must say which city they are of, or a cluster founded again would find every scene too old. The first version used the
vehicle's key for that, and a rekey wiped the memory. The credentials can't name the authority, since 0.3.0's library would
refuse them, and their seeds change with the membership. So a client asks the node, and its first answer has 8 more bytes.
