# The cluster file is replicated data

Up to 0.4.0 the cluster file was treated as configuration: the higher version won, a node stored it once and hoped, and each
command began from whatever copy its directory had. Testers of 0.4.0 undid a revocation in eight ways. The `bug-*` files that
point here say how. This is the mechanism that replaced it.

## What runs

- **An edition is a version and a digest**, so two files of one version are told apart (`cluster/cluster_file.h`).
- **Files are joined, not compared.** The higher version rules, and takes over the other's revocations and nodes. No node can sign, so a
  rival that revoked more travels with the ruling file, under its own signature, until the next publication signs both as one. Either
  order of joining gives the same bytes. The history's acts say which file knew of which revocation (`cluster/revocations.h`).
- **A publication needs word from most nodes that hold replicas**, so rivals are rare. Nodes that are listed and hold nothing
  don't count, or adding machines that are still switched off would block every change.
- **A node uses a file first, and stores it on another thread, with retries** (`node/keeper.h`). It tells operators when it has.
  `revoke` and `rekey` succeed only once no region has a majority of replicas that has not.
- **Files cross a link in pieces of 128 KiB, each asked for**, so other messages wait for one piece at most. A sender has
  two in flight, to those who have most of the file. Sent to every node at once, it never left a slow uplink.
- **Leaders check keys themselves.** A relayed report and an operator's inquiry carry the key. A leader also takes no inquiry
  while a peer's newer file is on its way to it, which is how a quorum that has the revocation stops a leader that lacks it.
- **The holder of a revoked key is sent a dismissal**: the authority's signature on that key alone. A node stops for good, and an
  operator's client stays shut.
- **A node with no link to a member dials one**, so a drained node hears of changes.
- **A node that replaced another proves it to callers**, so one whose file is too old to list it can fetch the newest from it.
- **Every operator's client fetches the newest file before its first question, and stores it.**

## Options that lost

These were weighed and not built.

- *A second, separately signed list of revocations.* It would be smaller than a rival file. But files of 0.4.0 have none, so their
  revocations would not survive a fork, and every file would need a new format. With whole rivals a plain file is still of
  format 2. Only a joined one is of format 3.
- *A counter for each vehicle's key.* Two rekeyings in one file would outrank a later revocation in its rival.
- *Sending a revoked node the new file.* Whoever stole its key could then read every later file.
- *Believing a peer that says "you are revoked".* One stolen node could stop all the others.
- *Consensus on the file.* It would stop a revocation just when most nodes are down, and `--force` would need the join anyway.

## Costs

- While most nodes are silent, `publish`, `trial`, `rekey`, `operators add` and the changes of nodes are refused, where one
  node's answer used to do. `revoke` and `nodes replace` have `--force`.
- A command waits up to a second more when most nodes are paused, and for the transfer when the file has changed.
- A relayed report is 34 bytes longer, and costs its leader two look-ups.
- A file crosses a link at one piece for each round trip.

## What it does not cover

- A node that hears from nobody serves an old key its degraded scenes, and a revoked operator what it has, until it does.
- A vehicle is not told of a revoked node. An honest one stops, but a thief who runs other software with its key can still answer
  the vehicles that have it as a seed.
- A region's whole copy is still one message. It no longer breaks the link, but other messages wait behind it.
