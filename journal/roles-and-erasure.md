# Roles, notes of reading, and erasing a vehicle

## The problem

Anyone who could look could also clear a flag. A recording of named vehicles' routes left no trace. And a vehicle's name was in every node's cluster file for good, and its last place in its dossier.

## Roles

The check could go in each lane's `Host`, or where a session's request is parsed. The second was chosen: it is one call, it goes by the key that opened the link, and it also covers the requests that the node carries out itself.
A recording that is under way would outlast its role, so a change of role breaks that operator's links. A lowered role counts as a revocation when rival cluster files are joined, or a restored directory would undo it.

## Notes of reading

| option | why, or why not |
| --- | --- |
| an act in the cluster file | Only the authority can sign one |
| the command reports itself | Another program would not |
| a line in the node's log | It is not in the `audit`, and is lost with the node |
| **a key in each region's state, written by the leader that is read** | Chosen. The key is the minute, the operator and the kind, so a backup's thousand pages make one commit, and the audit joins the regions' notes into one row |

The answer does not wait for that commit. Waiting would stop a cut-off leader from showing evidence, and what is lost is one region's copy of a note.
Subscriptions to scenes are not noted: each console and `drive` would wake every sleeping region.

## Erasing

The first plan deleted the dossier, and kept a list of flagged ids in the cluster file. That needs a new kind of custody record, since a home that forgets a vehicle makes a clean dossier for it.
**Stripping the dossier of its places** needs none: it is one more order to the holder, and R12 then keeps the flag by itself.

The name was harder than the places. Rival cluster files are compared by their revoking acts, and those have names. With the name taken out, every older file looked as if it had a revocation that the new one lacked, and would have been carried along, name and all.
So acts are now compared without names.

| getting old bytes out of files | why, or why not |
| --- | --- |
| wait for the log to come round | An idle node's never does |
| zero the old file at every turn | It doubles a node's writes for good |
| rewrite the store as the node starts | An erasure would need a rolling restart, and so a supervisor and three nodes |
| **on request, force a turn and zero the rest, 256 KiB between commits** | Chosen. SQLite's `secure_delete` and a truncating checkpoint do the same for parked dossiers |

The command drives it all, and nodes remember nothing, so a silent node means exit status 1 and another run. Folders that a node has set aside are named and not deleted, since one may be the last copy of a flag.

## What an independent check found

A witness that was erased while a lie was being weighed came back in the flag that followed, since the engine keeps a pair's testimony in memory. I had searched only the stored state.
Every new flag now leaves out the erased. And a restore forgot an erasure that a `rekey` had followed.

## A restore that knows of no erasure

With only `authority.key` and an older backup, a restore brought the evidence back. When an operator's later cluster file then reached the nodes, they shut the vehicle out and went on showing it.
Now `restore --erase-vehicle` names such vehicles, and a leader leaves the erased out of every list of flags and piece of evidence that it is asked for. The bytes stayed on the disks until `erase` was run again, and nothing told anyone to.

| option | why, or why not |
| --- | --- |
| the command that brings the file also erases | Not built. It may be a viewer's `status` |
| erase at each takeover | Not built. It searches all evidence for each erased vehicle, while vehicles wait |
| a key in each region for each erased vehicle | Not built. It costs memory for vehicles times regions |
| **one key in each region, for the whole set of the erased** | Chosen |

A leader whose key differs from its cluster file's set works through the set, at eight searches a second for each lane, and then commits the key. The key follows the erasure through the register, so
each store takes it as its cue to write over old data, and does so again at each start. The price is that every erasure looks again for all the earlier ones.
Each region strips the dossiers that it has itself, since an order that crosses regions needs an operator's key. A vehicle that was erased and then rekeyed is not in the set, so only `restore` erases that one's old evidence.

## Not done

A flag's bundle has no signed messages. A gateway keeps none, so that needs the incident archive.
