# A region syncs only its record

## The problem

Up to 0.3.0 every round was synced, ten a second, and held the tracks, every dossier and every stamp: about 11.6 KB. A node wrote
55 GB a day, though only one vehicle's trust in 31 changed in a round. That design is in the history at 1c44c98.

## What was built

The register syncs a proposal only if it touches a table other than `kWorking`, so the region's job is to touch those seldom.

| state | where | when |
| --- | --- | --- |
| tracks, and the stamps seen | working | each round, and the stamps only when one changes |
| a dossier that has changed | working, one key each | each round |
| a dossier with a flag, or a lower trust | record | at once, or with its round |
| a rise of trust, a handoff, custody's answers | record | on a 600 ms beat |
| every other changed dossier | record | on the first beat 1.25 s after the oldest change, so within 1.85 s |

A foreign stamp is working state, since its holder has synced it. After a power cut a region could forget one and be sent an older, but an older
one has weight only within its 295 ms lease, and no machine boots that fast.

A working copy may outlive the record's after a power cut, so each copy carries its hop, epoch and round. A counter alone was the first
plan. It fails after two cuts, when a copy from an abandoned line has the higher count.

## Handoffs

At one crossing each 20 s, a region of 33 vehicles has 1.65 departures a second, as many arrivals, and as many notices as a home. Each
step needs a sync before its letter, which would be five a second.

| option | GB a day a node, at a crossing each 63 s and each 20 s | cost |
| --- | --- | --- |
| sync each step with its round | 8.3 and 13.8 | none |
| hold departures until the beat (not built) | about as the last | the vehicle's reports are strays for 300 ms a handoff, 1.5% of all, and have no weight on arrival |
| keep serving it from the old segment until the beat (not built) | about as the last | it sees 8 m less of the road ahead |
| **hand it over early, on the beat before it would cross** | **5.2 and 7.7** | none, since either region may serve it within the hysteresis |

The new holder judges at once, with the stamp that the sender synced, and its receipt waits for the beat. The sender repeats the transfer
meanwhile, twice on average. A second kind of receipt would save those few small messages, and was not worth a protocol of its own.
If the new holder's leader dies first, its successor keeps the working copy until the transfer comes again, so no evidence is lost.

## A takeover's burst

A new leader used to tell every home again what it held, ten homes at a time. The home's answer is now stored, and rides on a later sync.
That took away the one moment at which a home could have told a rolled-back holder of a later state. So a home now reminds the holders of
flagged dossiers every 2 s, which costs nothing for the rest.

## Figures, and what did not help

The table's figures are from `bench/live.py` on 4 km of the pilot's streets with 267 vehicles, no hot spot and eight nodes, for 20 s. They count the kernel's `write_bytes`, standbys
included. The first row is this design with `kSyncBeat` at 100 ms and every custody change counted as waiting. No scene was marked truncated in 13,863. In a replay of the same traffic, honest vehicles had `null`
trust in 0.01% of their entries, against 0.05% on 0.3.0.

Letting a home's answers wait for the checkpoint, and not the beat, gave 5.2 and 7.4 GB. That was too little for a pointer that stays stale twice as long after a lost notice, and was not kept.

## Sleep

A region with no vehicles, dossiers or listening neighbours proposes nothing, and the register pulses once a second. Its lease lapses, so it holds its first frame for up to 40 ms while it commits. Letting the pulses
renew the lease was tried first. It is sound, but the simulator's check of the lease doesn't see pulses, and waking with a commit costs too little to change a check for.
