# The figures of 0.4.0, on up to 1,000 machines

These runs have not been repeated since. "This release" below is 0.4.0.

## The pilot on one machine

```sh
scripts/bench --nodes 8 --seed 47 --duration 8     # or --nodes 120, and --scenario scenarios/harborline-20s.toml
```

The machine was a virtual one with 32 AMD EPYC cores. This release, 0.3.0 and [the first untuned version](baseline.md) ran in turn, three times.
The table has only two runs on 8 nodes and one on 120, in which every report was fresh. During the rest the machine's host took its cores away: all
three versions then cost up to 2.5 times as much, and answered at most 75% of the reports in time.

| | 8 nodes | to 0.3.0 | 120 nodes | to 0.3.0 | 120 nodes, a crossing every 20 s |
| --- | --- | --- | --- | --- | --- |
| the city's p99, ms | 16.0-16.7 | 1.19 | 11.6 | 0.96 | 11.8 |
| the city's p99.9, ms | 20.3 | 1.30 | 15.3 | 1.12 | 15.7 |
| the hot junction's p99, ms | 18.2 | 1.24 | 15.0 | 1.09 | 15.3 |
| all nodes' CPU a report with the feed read, µs | 80-83 | 0.97 | 144 | 0.78 | 201 |
| the same with no scenes read | 84-85 | 0.89-1.03 | 141 | 0.81 | |
| the busiest node, in cores | 0.56-0.59 | 0.89 | 0.28 | 0.93 | 0.31 |
| a node's peak memory, MB | 103 | 1.32 | 60 | 1.40 | 63 |
| a node's mean writes, GB a day | 47-48 | 0.06 | 4.2 | 0.08 | 5.7 |
| time with `null` trust | 1.3% | 1.09 | 1.6% | 0.90 | 2.2% |
| scenes marked truncated | 0.03% | it marked none | 0.26% | it marked none | 0.99% |

To the untuned version, the CPU is 0.49 on 8 nodes and 0.55 on 120, and the p99 is 1.40 and 0.96. For the row with no scenes read, the fleet was edited to subscribe without them.
The last two rows include the start, when every vehicle appears at once. Writes are the kernel's account of each process, and runs this short
miss some of its write-back.

When `drive` starts 4,000 vehicles against 120 nodes on this machine, the first half second has a p99 of up to 130 ms, and from 0.75 s on it is 13 ms. In that time
the nodes make their links to the homes and create every dossier, and they take the cores from `drive`. Leave it out of a short run.

## On separate machines

These are virtual machines with AMD EPYC cores, at MTU 1500. Their network is tunnelled, and costs about as much of a core as the node does. They
differ in speed by up to two times and from minute to minute, and the host stops a full one for 13 to 26 ms in every 100. Each generator had two cores
and at most 500 vehicles.

```sh
harborline init --city city.geojson --nodes-file nodes.txt --dir D      # the city is from `simulate --city`
harborline node --dir D                                                 # on each node's machine
harborline fleet --dir D --scenario S --seed N --shard I/N --start T --summary I.summary --threads 1 --sensor-threads 1
harborline check --summaries *.summary --json >verdict.json && bench/plot_runs.py time plot.png verdict.json
```

A degraded scene counts as no answer, and a gap is 100 ms at best. Promises 1 to 4 held in every run, by the checks that summaries allow.

### The junction and its neighbours on 16 one-core machines

The scenario is `harborline.toml` at seed 11 with two columns and two rows, 790 connected vehicles and 220 others. Each row ran on seven sets of machines, for 21 to 40 s,
and three sets' clocks were up to 100 ms out. The junction's leader was killed, paused or cut off for 1 to 2 s, every 4 to 6 s. A few cuts hit a follower.
Cells give the runs' range, after their first 2 s.

| | the junction's reports fresh | median of its seconds' p99, ms | gaps under 300 ms | median and longest gap, ms |
| --- | --- | --- | --- | --- |
| another program takes 35% of each core, no fault | 99.45 to 100% | 40 to 91 | | |
| the same, killed or paused | 90 to 98.8% | 57 to 144 | 13 of 49 | 413, 809 |
| the same, cut off | 89 to 98.7% | 45 to no answer | 5 of 21 | 374, 910 |
| nothing taken, killed or paused | 99.1 to 99.9% | 29 to 51 | 39 of 49 | 214, 341 |
| the same, with 50 ms of radio round trip and 1% loss | 96 to 98.5% | 144 to 175 | 5 of 21 | 309, 536 |
| that radio, and 35% taken | 71 to 95% | 586 to no answer | 0 of 21 | 558, 3,849 |

**A junction of 300 vehicles needs a whole such core.** Its leader takes about half of one, packets included. The worst run caught a liar late.

### The pilot on 120 one-core machines

The scenario was `harborline.toml` at seed 2, with eight generators, for ten minutes. The hot junction's leader was killed for 20 s at 300 s, and twelve random nodes
for 25 s at 420 s. `harborline-20s.toml` ran for 70 s, with that leader killed once and paused once. Both runs, and the junction's, had an earlier version of the judge.

| whole run, with its start and faults | the pilot | a crossing every 20 s |
| --- | --- | --- |
| p50, p99 and p99.9, ms | 9.9, 33, 64 | 9.9, 28, 97 |
| the hot junction's p99, ms | 47 | 74 |
| fresh | 99.99% | 99.93% |
| gaps at the faults, ms | 284, 187 | 208, 215 |
| CPU a report, µs | 226 | 322 |
| a node's mean writes, GB a day | 4.5 | 6.1 |
| `null` trust, and scenes marked truncated | 0.06%, 0.35% | 0.43%, 1.4% |
| steady liars caught in 3 s | **32 of 36** | **29 of 33** |
| honest vehicles accused | **2.5%** | 0.4% |

The generators add to this: the city's p99 was 18 ms at the best, and 45 at the worst.

![Each second's p99 through the pilot's ten minutes](images/pilot.png)

### 40,000 vehicles on 1,000 machines

The scenario was `metropolis.toml` at seed 2, on 920 one-core nodes and 80 generators with `--own-nodes-only`, for 170 s.

| seconds | event | fresh | median of the seconds' p99: city, hot | longest gap |
| --- | --- | --- | --- | --- |
| 0 to 3 | all vehicles appear at once | 90.3% | no answer | 3.0 s |
| 3 to 49 | none | 99.96% | 29, 40 ms | 818 ms after 4 s |
| 49 to 59 | the leaders of all ten hot junctions are killed | 99.90% | 29, 40 ms | 234 to 476 ms at the fault |
| 99 to 109 | the ten leaders are paused for 5 s | 99.95% | 27, 36 ms | 201 to 412 ms at the fault |
| 129 to 155 | 92 random nodes are killed, for 20 s | 99.0% | no answer, 40 ms | 22 s, with degraded scenes |

A report cost the nodes 210 µs, and a node wrote 5.8 GB a day. **317 of 330** steady liars were caught in 3 s, and 0.65% of honest vehicles were accused. Trust was `null`
for 0.7% of the time, and 1.9% of scenes were marked truncated.

![Each second's p99 with 40,000 vehicles](images/metropolis.png)
