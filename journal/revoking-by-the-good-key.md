# Revoking by naming the good key

Revocation failed silently. The cluster file listed bad keys, and `revoke` worked out the key to list from a count of
rekeyings in `vehicles.jsonl`. Back up the directory, `rekey`, restore, `revoke`: the status was 0, the key from before the
backup was listed again, and the real one still got scenes. The next `rekey` then issued that same real key.

| option | why not |
| --- | --- |
| revoke keys 0 to n + 100 | it guesses how far the backup is behind, and `rekey` would still repeat a key |
| a serial number in the certificate, and a floor in the cluster file | issued certificates have no serial, and the next serial would again come from a local file |
| a date in the certificate | safety would rest on a clock |
| **the cluster file names the one good key, or none** | chosen: it needs no knowledge of what was issued |

The first three were rejected on paper. A new key's number is drawn at random, and is published with the enrolment, so a
restored directory issues the current key again and never an old one.

## Enrolments moved into the cluster file

Four faults had one cause, which was that only one directory knew the enrolments: the above, a lost `vehicles.jsonl`, a
second operator who saw only ids, and `Transit` and `transit` being independent witnesses. So each publication now lists
them, and a listed enrolment outranks the certificate. That also gives a make to a vehicle in the field, with no visit.

We first meant to hash the case-folded group. That would have split every enrolled group with a capital letter into an old
and a new half, which is the fault itself. The first spelling stands instead, and groups that were already split are joined
by the next publication.

It costs 99 bytes a vehicle with its line in the history (396 KB for 4,000), and `enrol` of one vehicle took 0.24 s instead
of 0.05 s, on three local nodes of a busy machine. Vehicles' names are now on every node, where their hashes were already.
`drive` does not publish, since a new cluster file in mid-run would disturb what it measures.

## A stale copy

A draft starts from the newest file that any node has. With no node in reach it started from the local copy, and could
outrank and undo later revocations. Having nodes refuse a file that does not descend from theirs would leave two forks
that never converge. So the command reads stopped nodes' folders if it has them all, and otherwise refuses.
