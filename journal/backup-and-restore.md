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

## Objects' ids

Ids began again at a restore, so a vehicle that ran through it could take a new object for an old one. An id has 32 bits, of which the pilot's regions take 7. Its count rises by about 230 a second.

| option | why, or why not |
| --- | --- |
| the backup's count and a leap | Not built. The count wraps in 40 hours, so a backup of yesterday says nothing of it |
| another start for each incarnation | Not built. The old count may be anywhere, so this is only chance |
| **the incarnation's last two bits begin every id** | Chosen. Four incarnations in a row share no id. The count now wraps in 10 hours, and a cluster that was never restored gives the same ids until then |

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

## What was measured

docs/backup.md has the pilot's figures. The target was a p99 within 10%, and one run of three missed it, at 19%. During that run the virtual machine's processors waited 8.8 s for their host, against 0.5 and 1.2 s in the others.
That may be the cause, but it was not shown. On 12 nodes with 600 vehicles and a busy machine, a backup took 5.1 to 6.8 s, and the p99 rose by 2% and 4%. No run had a full archive, which could be 240 MB of evidence.

What each safeguard does by itself, found by taking it out:

| without | result |
| --- | --- |
| asking for dossiers that no page had | 6,035 of 6,050, with 50 vehicles that change region twice a second |
| waiting for a later commit | a leader whose members had been killed gave a whole backup |

How soon 24 vehicles on the library of 0.5.0 were served, from the start of `restore`, in one run each:

| nodes | old addresses that lead to an heir | slowest |
| --- | --- | --- |
| 60 to 3 | all, by nftables' `dnat` | 0.9 s |
| 12 to 6 | 6 | 1.6 s |
| 24 to 3 | 3, which is one of each vehicle's eight | 23 s |

A vehicle that has had a notice waits for that seed's next turn. Asking it again at once would about halve the last figure, but only for new libraries.

With the directory and `FILE.restored` both removed, a second restore served none of the 24, as foretold, and a third served all in 0.7 s.
