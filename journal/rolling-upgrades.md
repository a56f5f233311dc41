# Rolling upgrades

## The problem

A link had one version byte, which had to be equal at both ends, and a node migrated its store as it started. So each of the last two
releases needed every node stopped, and the way back was a copy of every disk. `nodes restart` only signalled processes of its own
machine. A command that signed a cluster file wrote it from its own structs, and so dropped what a later program had added.

## What was built

**One number for links and stores.** A number for each would let an operator raise one and not the other, which nobody needs. It is
called the format, because "version" already counts cluster files and dossiers. Both stood at 4, so it starts at 5.

**Each batch on a link names its format.** Only the last of these was built.

| option | for | against |
| --- | --- | --- |
| agree at the handshake, and dial again after a raise | no byte on the wire | every link in the city is remade in one second, under load |
| a message that says "from here on, format N" | no byte on the wire | state in the reader, and the message itself can never change |
| a byte in each sealed batch | no state; each direction changes when its sender gets the file | 1 byte beside the 20 that a batch costs already |

The handshake carries both ranges, and the proofs cover them. A link to a peer that can't speak the format in force stays in the
peer's newest and carries only cluster files. That is how an old program on a restored machine learns that it must stop. Refusing the
link would have left it running, and not knowing why. A program that shares no format at all is still only refused, with a line in
both logs. It serves nothing, since it never recovers.

**The format never falls.** A directory restored from a backup can sign a rival file with a higher version and the old format. Joining
takes the higher format, as it takes revocations.

**The label of a store rises before its first entry in the new format.** Otherwise an old program would take those entries for a torn
end of the log, and start from an older state in silence.

**A restart takes nodes of one zone that share no region.** The first plan was a whole zone at once. With three zones that is two of a
region's five members, and one crash then leaves no majority. It was not built. On 120 nodes a pass has 12 steps of 3 to 15 nodes, and
takes 18 s. The same rule serves a cluster with two zones or none, with no case of its own.

**Unknown fields are signed again.** Refusing to sign would be simpler, but after going back the old program must still be able to
revoke a key. Wrong guess: that protobuf's lite runtime offers `unknown_fields()` for proto3. It does not, so they are found by putting
a marker in first, since they are written last and in order. A list that is added to the cluster file needs a line in `unknown_fields.cpp`.

**The next release is three swapped source files** (`tests/next`), linked with the shipped objects, so it costs one link. A flag in the
shipped program would have been a format that nobody means to use.

## On six nodes

25 vehicles, three zones. Going on, halfway back and on again, with one crash, took 17 s: all 11,250 reports fresh, longest gap 167 ms.
Eight more runs killed a random node every 2 to 3.5 s throughout, and one more as the format was raised: 100.00% fresh in each, and gaps of 174 to 197 ms.

## At 120 nodes

A quarter of the pilot's vehicles, on 32 cores that other builds and clusters used too. Nodes and fleet took 5 to 9 cores. These are all the runs.

| run | load average | fresh | longest gap | flags |
| --- | --- | --- | --- | --- |
| 1 | about 39 | 93.9% | 9.6 s, during the first whole pass | none lost, by the checker |
| 2 | 25 to 31 | 99.91% | 710 ms, 47 s after the upgrade had ended | 57 of 57 kept |
| 3 | 32 | 100% | 190 ms | 58 of 58 kept |

Run 1 is **not traced**: its logs were not kept. The fleet itself sent reports up to 1.2 s late in it, against 30 ms in run 3, so the
processes were short of processor time. Run 2 had a probe. No report was late while it upgraded, and its gap came when no core was idle
and 140 other threads had just started. This kernel shares processors by session, and in both runs all 120 nodes and the fleet were one
session, while each node that `up` starts has its own. Before run 3 the test's supervisor was changed to give each node a session, as systemd does. The
product changed only in its watchdog's grace at a start. That starvation explains run 1 is likely, and not shown.

## The whole pilot, on a quiet machine

`tests/live/upgrade_at_scale.py 4000 150` ran three times on 32 cores that ran nothing else. All the steps took 67 to 68 s, and each run had 5.8 million reports.

| run | fresh | longest gap | flags kept | the fleet's latest send |
| --- | --- | --- | --- | --- |
| 1 | 99.9997% | 324 ms | 71 of 71 | 134 ms late |
| 2 | 99.970% | 462 ms | 71 of 71 | 191 ms |
| 3 | 99.982% | 425 ms | 69 of 69 | 153 ms |

The gap of 9.6 s did not return. Each gap over 300 ms came while 13 or more nodes were starting on the same cores, and none at the crash. In each run the checker also counted one liar as not caught in time.
Whether that is so without the upgrade was not measured.
