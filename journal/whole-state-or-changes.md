# Replicating the whole state, or changes alone

## The problem

A register that sends its whole state every time is the simplest that can work: a follower needs no history, and any
message repairs any loss. A region's state has two parts, though. A round rewrites 10 to 150 KB of dossiers and tracks.
Parked dossiers, flags and their evidence rarely change, and grow to megabytes as a fleet ages. The pilot makes 1,200
commits a second, on a budget of two cores for everything.

## Options

Both are in d34d525, behind `kWholeState`. `replica_commit_bench` gives the CPU of all three replicas for one commit, with
no sockets, cipher or disk, on a shared 32-core AMD EPYC virtual machine. Cold values are 500 bytes each.

| round | cold | changes: CPU | sent | whole state: CPU | sent |
| --- | --- | --- | --- | --- | --- |
| 10 KB | none | 6.6 us | 20 KB | 7.8 us | 20 KB |
| 10 KB | 100 KB | 7.2 us | 20 KB | 283 us | 228 KB |
| 10 KB | 2 MB | 9.2 us | 20 KB | 9,970 us | 4,180 KB |
| 150 KB | none | 43 us | 300 KB | 50 us | 300 KB |
| 150 KB | 100 KB | 45 us | 300 KB | 228 us | 508 KB |
| 150 KB | 2 MB | 47 us | 300 KB | 13,123 us | 4,460 KB |

The whole-state side is flattered in bytes written, since its followers compare and write only what differs, and pays for
that comparison in CPU. Sending alone rules it out: 4 MB a commit is 330 Mbit/s for one region.

A new cluster has no cold state, so a short live benchmark can't tell the two apart. That is the trap: whole state would
have passed every test, and cost the pilot twelve cores once its regions had 2 MB each.

## The choice

Changes alone, with no log. Each replica keeps the *keys* that its last 64 steps touched, and builds a patch from the
current values. That gives three things at once:

- A slow follower skips the values in between, since a key appears once however often it changed.
- Promises and recovery answers use the same patch, so a takeover sends no cold state. A test holds it to that.
- The whole state remains as the fall-back, which is the only repair path. Nothing of the trail is stored.

## What is left

A round is still sent whole, because it is three large values. Patching within a value was not tried: nearly every
dossier and track changes every round.
