# The figures of 0.6.0 and 0.7.0

These are latency, cost and failover, as each release's manual gave them. "This release" is 0.6.0. [Detection](../docs/detection.md) has the liars and false flags, and [the laboratory](../docs/laboratory.md#the-fleet-and-the-benchmark) says how each figure is counted.
Nodes and fleet shared one virtual machine with 32 AMD EPYC cores, with liars present and encryption and replication on. There is no radio delay unless one is stated.

The pilot's first table is of 0.7.0. The other figures are of 0.6.0, and [the changelog](../CHANGELOG.md) has what the fixes since have cost. The system has [not been run on 120 or 1,000 machines](figures-of-0.4.0.md).

## The pilot

The pilot has 4,000 vehicles. Each range is of three runs of `scripts/bench --nodes N --seed 52913 --duration 12`, in turn with 0.6.0, whose figures are in brackets.

| | 8 nodes | 120 nodes |
| --- | --- | --- |
| CPU for a report, µs | 197 to 213 (149 to 185) | 264 to 289 (247 to 272) |
| the city's p99, ms | 46 to 105 (37 to 44) | 13.2 to 15.7 (13.5 to 17.1) |
| fresh at the busiest junction | 96.2 to 99.5% (98.5 to 100) | 100% (100) |

Such runs of 0.6.0 gave these, with 0.5.0's in brackets.

| | 8 nodes | 120 nodes |
| --- | --- | --- |
| a node's peak memory, MB | 232 to 262 (123 to 131) | 175 to 178 (72 to 74) |
| a node's writes, GB a day | 250 to 278 (1,224 to 1,268) | 9.5 (84) |
| the busiest node's | 323 to 399 (1,499 to 1,520) | 34 (285 to 309) |

**The target of half 0.5.0's CPU is missed.** Outside fusion and trust, a report on 120 nodes takes about 190 µs, against a [floor](a-second-pass-around-the-engine.md) of about 65.

In turn with [`baseline`](baseline.md), on a busier host, the median CPU was 1.06 times its own on 8 nodes, and 0.93 times on 120. The writes were a ninth and a sixteenth.
On 8 nodes its p99 was 12 ms against 35 or more, and one of this release's three runs was only 98.8% fresh.

## The port

**Twelve nodes of two cores don't hold the port.** The target is 99.9% fresh with no gap over 500 ms. This is one run of ten minutes, at 88,700 reports a second, in which a leader and then a zone were killed.

```sh
scripts/bench --scenario scenarios/port.toml --seed 7411 --nodes 12 --zones 3 --cores-per-node 2 --node-threads 2 \
  --fleet-threads 8 --ahead 400 --warm-up 12 --duration 600 --kill-at 120 --kill-for 20 --zone-at 400 --zone-for 60 \
  -- --radio-round-trip-ms 50 --radio-loss 0.04
```

| | the city | the yard |
| --- | --- | --- |
| fresh | 93.0% | 91.0% |
| longest gap, and that of senders at 10 Hz | 14 s, 6.8 s | 15 s, 6.4 s |
| liars caught in 3 s | 84 of 145 | 7 of 21 |

Promises 1 to 4 held, as far as shows without the reports. But 25% of scenes were truncated and 4.4% of honest vehicles were accused. A report cost 207 µs, so the nodes need 17 to 21 cores, and a lost zone leaves 16.
The fleet itself was short of cores, and sent 36% of its reports over 5 ms late. `scripts/bench --time-spent` says where the nodes' time goes in each phase, and [the journal](where-the-time-goes.md) has that for 0.7.0.

The yard alone has 1,000 vehicles and 600 people in 3 ha. Each row is two runs of `scripts/bench --scenario scenarios/yard.toml --node-cores N --warm-up 8 --duration 17 --kill-at 8`.

| 8 nodes | fresh | truncated | longest gap |
| --- | --- | --- | --- |
| on 8 cores, with no kill | 100% | 0 | 134 ms |
| with a leader killed | 100% | 5% | 203 to 230 ms |
| the same on 4 cores | 97.2 to 99.6% | 18 to 68% | 635 to 927 ms |

## Overload

```sh
scripts/bench --nodes 1 --node-cores 1 --scenario scenarios/hot-district-600.toml --seed 60221 --warm-up 4 --duration 18 \
  --set traffic.connected=N --set 'city={columns=5,rows=5}' --set hot_spot.radius_m=450
```

| vehicles on one core | fresh scenes a second | longest gap | liars caught in 10 s |
| --- | --- | --- | --- |
| 700 | 7,000 | 0.2 s | 12 of 12 |
| 1,400 | 10,100 | 0.3 s | 14 of 14 |
| 2,800 | 1,200 to 2,000 | 3.4 to 7.3 s | at most 6 of 29 |

The last row is of three seeds, on a machine that other runs shared. It **misses** the target, which is 90% of the peak with no gap over 2 s. In a single region, one core serves 900 vehicles, which **misses** the target of 1,500.

## Faults

The longest gaps at a junction of 300 vehicles are of six faults each, by `bench/failover.py` on `scenarios/intersection.toml`. A zone's loss has one to four runs a row. The machine was busy in all of these.

```sh
scripts/bench --set traffic.connected=1200 --set traffic.unconnected=800 --set hot_spot.connected=150 \
  --nodes 12 --zones 3 --duration 75 --zone-at 6 --zone-for 50    # or with --zone-pauses
```

| fault | longest gap |
| --- | --- |
| the junction's leader is killed | 145 ms |
| or paused | 199 ms |
| all its nodes are killed, counted from their restart | 402 ms |
| one zone of three, on 12 nodes, is killed | 226 ms |
| or paused | 292 to 620 ms |
| one zone of ten, on 120 nodes, is killed | 216 ms |
| or paused | 421 ms |

After a zone's loss, every region had five members again within 36 s. After an outage of 1 to 30 s on a backhaul with 1.5 times the usual bandwidth, 99% of scenes were fresh again by the third second
(`HARBORLINE_SLOW=1 pytest -s tests/live/test_backhaul.py`).

## The radio

Each row is one run of 120 vehicles, by `python3 bench/radio.py --build build --build OLD`, with 0.5.0's figures in brackets. The two lossy rows meet their targets. At 50 ms the library now sends a few more spares than it did in these runs.

| round trip and loss each way | fresh | p99, ms | bytes for a report and its scene |
| --- | --- | --- | --- |
| 50 ms, none | 100% (100) | 61 (62) | 825 (1,468) |
| 50 ms, 4% | 100% (99.85) | 62 (139) | 1,678 (1,839) |
| 80 ms, 5% | 99.94% (90.7) | 92 (late) | 2,040 (1,795) |

If the 4% are lost in fades of 10 ms, the p99 is 112 ms. The pilot's larger scenes take 997 bytes (1,686) with no loss, or 708 if cropped to 60 m.

## The gateway

`bench/gateway/run` sends the pilot's 40,000 messages a second by UDP. Each row is of three runs. The p99 leaves out the first 4 s, and is 12.8 ms without a gateway. The share passed on includes the start, when every sender is new.

| messages | cores | passed on | p99, ms |
| --- | --- | --- | --- |
| unsigned | 1.3 | 99.2 to 99.9% | 13.7 to 13.8 |
| signed | 3.4 | 92.5 to 95.6% | 14.4 to 14.6 |

## Operating

| task | target | measured | command |
| --- | --- | --- | --- |
| a rolling upgrade of the pilot, with a crash | 99.9% fresh, gaps under 500 ms | 99.97% or more, and 324 to 462 ms. One liar was late in each of three runs | `tests/live/upgrade_at_scale.py 4000 150` |
| a backup of 44,000 dossiers | 30 s, with the p99 within 10% | 2.1 to 3.4 s. The p99 rose 19% in one run of three | `tests/live/backup_at_scale.py 120 4000 1` |
| a restore | served in 30 s | 7.6 to 8.9 s, with every flag | the same |
| the archive's size, to a recording's | 10% | 5.1% | `bench/commands.py archive` |
| a minute's scenes at one place | 2 s | 0.14 s | the same |
| one `enrol` or `revoke` among 40,000 | 1 s | 0.5 to 0.95 s, and **once in six 1.6 s** | `bench/commands.py keys` |
| `diagnose` and `check` on 400,000 reports | 6 s each | 3.5 and 5.4 s | `bench/commands.py recordings` |
