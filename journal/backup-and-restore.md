# Backup and restore

## The problem

There was no backup. An operator who copied each node's disk while it ran, and later put them all back, got three faults (Z7). The epochs had gone back, so every vehicle dropped every scene.
The copies were of different moments, so regions disagreed about transfers. And nothing said that flags were lost, since disks that go back together look sound.

## What to copy

| option | why, or why not |
| --- | --- |
| a cut of the whole city, by markers between regions | Not built. It needs state in every leader that survives a takeover, and a region's snapshot in memory: one message of all its parked dossiers |
| pause handoffs while regions are copied | Not built. Vehicles that cross meanwhile have no weight |
| copy each region whole, and let the cross-check mend them | Not built. It is Z7 again: a dossier that moved from a late region to an early one is in no copy |
| **each vehicle at a moment of its own** | Chosen. No record ties two vehicles together, except the numbers of transfers, and a restore can drop those by parking every dossier at home |

A leader answers one stateless question: the entries of the next few vehicle ids. A page goes by id across tables, and not table by table, or a dossier that woke between two pages would be in neither.
Homes list every vehicle, so one that no page had is known, and is asked for as `dossier` does. Outboxes are never read.

Archives are read before the dossiers, and their keys again afterwards. A vehicle whose keys differ is read again, until they don't. Without that, a flag raised during the backup is in the dossier with no evidence,
or a clearance is on record while its flag is in force.

A leader's state has its pending commit, and a deposed leader answers too. Waiting for a commit with each page would allow ten pages a second in a region, and one where it sleeps. So each page carries the time of the latest commit's sending, which confirms the pages before it.

## Frame numbers

| option | why, or why not |
| --- | --- |
| an epoch from the time of day | 25 bits over 30 years is one epoch in 28 s, so two restores a minute apart overlap. A clock that is years fast spends the rest for good |
| the backup's epoch and a leap | A second restore of the same backup repeats the numbers |
| learn them from the frames that vehicles name | Frames are not signed. A few liars in a quiet region could walk its epoch to the limit, and end it |
| **a count in the signed cluster file, and a band of 2^18 epochs for each** | Chosen. The restore needs the authority, whose directory keeps the count. If that is lost too, the first restore has left its file beside the backup |

With the directory, that file, every copy of the new cluster file and every node gone, nothing but vehicles knows of the first restore. The client's own check still lets no frame fall, and a second run of the command mends it.

Versions of dossiers go back with a restore too, and a newcomer of the lost interval has no dossier to leap in. So a home raises the version of what it wakes to a floor that follows from its epoch. That is one line and no state.

## Finding the new nodes

A restore is `nodes replace` of every node at once, so it inherits that command's dismissal of old nodes, its refusal of old disks, and its notices to vehicles. Two things were missing.
An heir was found by name, which fails for other names or another number. And a notice names 16 predecessors, where three nodes may follow 120. Now a revoked node names its heir, and an heir has as many notices as it needs.

A vehicle holds addresses and no names. If no old address leads anywhere, no design finds the cluster without a change in the vehicle.

Reading the rules for rival cluster files showed a hole before any test did: a later file of the old cluster would have listed its extra nodes, old disks and all, in the new one. They are now displaced.

## Can `vouch` be the same mechanism?

No, and it would not leave less code. A restore is safe because it changes every key and drops all custody at once.

- One region can't change its nodes' keys, since they serve other regions. The vouch's leap of the roster's generation does that job, and would have to stay.
- Its transfers, and the dossiers that it holds for other homes, are tied to regions that run on. Parking at home needs all homes to agree, so the cross-check, the search and the merging of copies would stay too.
- A stuck region has no leader to read pages from. A reader of followers, and a writer into running nodes, would replace 190 lines of `vouching.cpp` with about as many.

Nor would it end AO5 or L7. Both are old members that form a quorum and reach nobody who knows better, and old nodes after a restore do just the same. There, vehicles learn that the keys are revoked.
`nodes replace` of the lost members gives a vouch that too.

## What is left of Z7

Copies of disks can now be made good: start them, back them up, and restore that. A flag from after all the copies is in none of them, and no node can tell.
A store could note its files' inode numbers and distrust a copy. That was not built: snapshots keep those numbers, and moving a directory would stop a sound cluster.
