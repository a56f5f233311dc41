# The port's first run, and what limits it

## The question

Can twelve nodes of two cores serve scenarios/port.toml through the loss of a zone, and can `fleet` play it on the other 8 cores of one machine? **Neither can yet.**

```sh
scripts/bench --scenario scenarios/port.toml --seed 7200 --nodes 12 --zones 3 --cores-per-node 2 --warm-up 15 \
  --duration 60 --zone-at 25 --zone-for 20 -- --radio-round-trip-ms 50 --radio-loss 0.04
```

Each row is one run on a quiet 32-core AMD EPYC virtual machine. The half port has `--set traffic.connected=4000`, the whole yard, and 49,000 reports a second in place of 90,000. It ran for 30 s, with the zone lost for 16.

| | fresh | in the yard | longest gap | nodes' cores | µs a report | `fleet`'s cores | sent over 5 ms late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no radio or fault; one lane a node, and 4 client threads | 77% | 60% | 3.6 s | 14.1 | 157 | 5.6 | 29% |
| the same with two lanes, and 6 client threads | 98.2% | 89% | 1.1 s | 19.9 | 221 | 6.6 | 26% |
| with the radio, and a zone killed | 7% | 5% | 56 s | 15.9 | 177 | 7.7 | **98%** |
| half the port, with the radio and a zone killed | 96.9% | 92% | 3.6 s | 13.3 | 270 | 5.0 | 1.2% |
| the same with no bids for regions | 95.2% | 85% | 3.1 s | 11.3 | 230 | 4.9 | 0.8% |

Promises 1 to 4 held in all of them. Over half of the scenes were truncated in each, and about 2% of honest vehicles were accused.

## What limits it

1. **The generator.** With the radio, `fleet` takes about 100 µs a report, of which the simulator has 22. The port needs 9 cores of it, so the third row measures nothing of the nodes. Without the radio it takes 73 µs, and still sends a quarter late.
2. **The nodes' cost.** The calm port takes 20 cores, and a lost zone leaves 16. With a quarter to spare, a report may cost 130 µs, and it costs 221 or more. A profile of a smaller port on a busy machine was flat:
   judging 28%, the kernel 14%, frames and answers 11%, coding and storing rounds 9%, opening reports 6%.
3. **The yard's regions** each take 0.55 to 0.75 of a core. An heir that already leads its share of the city has no room for one, and no idle core for a clerk.

Bids took the half port's misses in its first five calm seconds from 12,900 to 700. They also made 91 moves in 45 s, and each marks some scenes. Where every lane is over 0.8 they can gain little, and still made 68 moves in 30 s.

## What the first tries found

- **A node crashed** within 40 s, in two runs of two. A recalled vote that had faded counted as a witness, and placed nothing, so a grouped sender's reference lay at the city's origin.
- **A node took one lane** for its 12 regions, and left its second core nearly idle. It now counts its share of a lost zone's.
