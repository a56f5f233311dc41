# Frames across a client's restart

A check of the clients' record found 136 frames below an earlier one of the same vehicle, each after its client had
restarted in a partition or an outage. A lone follower and a deposed leader both send degraded scenes, from number ranges
that neither can order against the other's, and the client's memory of its last frame had gone.

| option | what it costs |
| --- | --- |
| nodes remember what each vehicle was given | the nodes that matter are those that can't hear each other |
| numbers from the time of day | order would rest on clocks |
| a new client takes no degraded scene until it has had a trusted one | a vehicle that starts in an outage gets nothing |
| **a file on the vehicle** | one 32-byte write for each scene, and somewhere to write |

The file is the default, and the third option serves a vehicle with nowhere to write. The first two were rejected on paper.

A write before each delivery covers a crash of the process. A sync for each scene would put flash on the scene's path, and is
not needed: one source's numbers rise by themselves, so only a change of source must outlast a power cut. A thread syncs
then. A cut within that one sync can still lose the change. Entries are keyed by the vehicle's key as well as the segment.
Without that, a test cluster founded again at the same path would find every scene too old. The price is that a rekeyed
vehicle starts with no memory.
