# When a region has been rolled back

## The problem

Two bad disks are past the stated assumption, and so is vouching for an old one. On 0.3.0 the first erased 14 flags while `status` said that all was well. After the
second, a region parked an old, clean dossier over a newer, flagged one at a healthy home, since parking compared no hops.

## Two copies

Comparing hops at the home is not enough. The old copy may be handed on until its hop is the higher, or may gain a flag of its own. So wherever two copies
meet, the higher hop wins and takes on the other's flags. A home that has a pointer and is sent a second copy keeps it, sends it to the holder for its flags, and merges it again
when the dossier parks. Having the second copy chase the holder was the other option. It never ends if the holder has lost the dossier.

## Who knows better

| witness | knows | found by |
| --- | --- | --- |
| a neighbour | the highest stamp | a view with a lower one. The holder is asked, since most such views were only overtaken |
| the home | the hop, and the version of the latest flag | its answer to a notice, and a reminder every 2 s |
| any peer | its sequence numbers | the next transfer or receipt |
| a member | the commits | the register, which writes `kLoss` |

Each test is exact, and rests on no clock: with sound disks nobody can know a version that the holder has not synced. A deposed leader sees the same signs, so the alarm
is raised only by a commit. The fault simulator now fails any run that raises it.

Copying the later stamp into the dossier would restore a flag without an operator. But what the witness knows may itself be old, so the vehicle has no weight until someone looks.
