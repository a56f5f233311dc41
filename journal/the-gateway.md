# The gateway: its threads, its time and its losses

**The problem.** Standard messages reach us through roadside units and brokers. They echo no frame, come several times over, and are thinned, so whatever loses one also removes
objects from its sender's list. The pilot sends 40,000 a second, which leaves 50 µs each on two cores.

## One client for each sender

Each sender gets a `client::Core`, so steering, resends and failover are those of any vehicle. A second protocol that batches reports for each node would save datagrams, and would need all of that
again. It was not built.

An intake thread opens only the envelope and finds the vehicle. A shard verifies, decodes and reports. Letting the kernel spread datagrams over threads was rejected unbuilt: it goes by
roadside unit, and one vehicle is heard by several.

## Losses

Three witnesses with full lists stood beside two thinned senders, which list a truck once a second. For nine seconds the gateway was killed and restarted, or paused for 580 ms, across
each of those listings (tests/live/test_gateway_faults.py).

| option | result |
| --- | --- |
| rely on the node's allowance of two lost listings in a row | the honest thinned sender is flagged as a hider, under both faults |
| after a loss, send a range of 0 | not built: a narrowed range excuses nothing that the sender goes on seeing past |
| after a loss, hold the sender back for 2 s, which a node takes as a break | not built: every dropped datagram would cost 2 s of service |
| **a bit in the report, which only a gateway's key may set** | nobody is framed, and a hider that begins a second after the last fault is caught |

The node treats the bit as a drop of its own, but for that sender alone, and only if its dates show a gap. So a restart beside a second gateway excuses nothing.

The bit was at first unbounded, and whoever runs a gateway may be the liar. With a plea each second, a hider kept its weight for all of 20 s, and with one each 1.6 s for 11 s.
Ignoring pleas past a budget would frame the honest senders of a gateway that really keeps failing, as in the table's first row. So pleas still excuse, but a sender that is excused for over
a quarter of the time has no weight, as one that has lost its position has none. At every period from 0.2 to 8 s, the hider is then caught or weightless within 5 s.

The bit must not be a liar's to set. So a late message or a missing segment doesn't set it, unless three senders in one region are late together with messages newer than their last.
Without "newer", a liar could replay two neighbours' messages to make up the three.

**The cost.** While a gateway really keeps losing a thinned sender's messages, that sender can't be caught hiding. A fleet that runs its own gateway can claim that at will.

### Losses before the gateway

A broker, or a bridge to one, can lose messages with no sign. With 0.3 s of every second lost for all four senders of a street, the thinned one was flagged within ten seconds.

| option | result |
| --- | --- |
| plead at every gap in a sender's dates | not built: a CPM's rate varies by itself, so honest senders would pass the bound on pleas and lose their weight |
| plead when three senders of a region show a gap together | not built: the first two are reported before the third shows it, and a radio that loses 4% would plead all the time |
| numbered probes through the broker | not built: they need a right to publish, and miss a bridge |
| plead when an input that three were using has been silent for 250 ms | built, and nobody was flagged. But by reading, three senders at 1 Hz in step would plead each second and lose their weight |
| **plead when an input that had about 30 messages a second has been silent for 250 ms** | chosen. It is known before the first message after the gap, and nobody is flagged |

Loss that spares other senders is [the judge's to allow for](bugs/GW2-a-brokers-loss-frames-a-thinned-sender.md).

## Forgeries

The first inbox gave each sender 64 places, and dropped the rest. That was wrong: a packet's signer is a claim until 56 µs have been spent on it, and pseudonyms are public. Anyone could
fill a vehicle's places, and `status` blamed the vehicle. This was found by reading. The excess now waits in a second queue, with all that is signed and comes from where a forgery
just came. A forger who can vary his address, or fill the kernel's buffer, still causes losses.

## Overload and strangers

On a starved machine the inbox stayed full, so every message waited its whole 250 ms and few were answered in time. Once it has not been empty for that long, it now sheds what has waited 80 ms.

Limiting the number of unbound senders did not bound memory: each could leave 28 segments of any size waiting. They now have 8 KiB each. Their sensors' shapes are not searched, since they answer for no miss.
A bound sender's are, and 256 polygons can hold up its shard.

## The time

| option | why not, or why |
| --- | --- |
| the gateway's clock alone | one wrong clock silences a fleet. A slow one passes delayed messages as fresh |
| the senders' dates | a slow broker or a replay looks just like a fast gateway |
| the cluster's frames alone | the gateway would repeat one node's wrong clock back to it, as its vehicles' word |
| **its own, unless frames and senders agree on another** | chosen. It takes two of the three to be wrong |

When its clock is wrong no message passes, so none brings a frame. A weightless listener then asks for one. Gateways 5 s fast and 5 s slow both find the time, and then refuse a stream that is
delayed by 5 s, which the slow one's own clock would call fresh. Before its first frame, that one has only the node's check to fall back on.

A message dated over 500 ms ahead is refused, though a node takes a postdated report as fresh. With no echo, nothing could show that it had been delayed.

## A refusal that ended the process

After an unrelated edit, a message in the wrong dictionary aborted the program, though its exception had a handler. The first guess was nested handlers, and unnesting them
did make the test pass, but only by moving the fault to another function. g++ 12 gives some visits of a variant an empty cold part, whose unwinding entry starts where the next function's does.
lld's index keeps one entry for an address. The codecs are now built without cold parts. `readelf -wf` shows such pairs.

## What a message costs

A profile at 40,000 unsigned CPMs a second gave 40 µs each: 9 in the kernel, 8 in the search for the sender's sector, about 5 in coding the report as a delta, and 2.4 in ciphers. The decoder was not near the top.

The search walked 72 rays one at a time, with a sine for each. It now walks them together, in loops that the compiler vectorises. These are µs a search, on 20,000 random outlooks each:

| sensors | one ray at a time | together |
| --- | --- | --- |
| 1 | 10.7 | 2.8 |
| 4, and a blind polygon | 31 | 12 |
| 20, and a blind polygon | 65 | 41 |

Two of the 60,000 sectors differ, by no more than 0.5 m of range, since a ray's direction is now rounded otherwise. A first version passed the arrays by value, and spent half of its time in `rep stos` and `rep movs`.

What came after is in [the gateway's speed](the-gateways-speed.md).
