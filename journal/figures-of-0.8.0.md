# Figures of 0.8.0, beside 0.7.0

**The question.** What did the rows, the learned judge and clear ground cost?

**The answer.** A report costs up to a tenth more, a node writes up to twice as much, and a takeover takes some tens of milliseconds longer. The port, which had no slack, is served worse. No work on speed was done, since known wrong answers come first.

The programs were 0.7.0 (c7815409) and c4d44fa3, or 828b234f for the faults and overload. They ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. Three figures in a cell are three seeds, in order.

## The port and the pilot

The seeds are 94101 to 94103.

```sh
scripts/bench --seed S --scenario scenarios/port.toml --nodes 12 --zones 3 --cores-per-node 2 --node-threads 2 \
  --fleet-threads 8 --ahead 112 --warm-up 12 --duration 100 --kill-at 25 --kill-for 10 --zone-at 50 --zone-for 25 \
  -- --radio-round-trip-ms 50 --radio-loss 0.04
scripts/bench --seed S --nodes N --warm-up 8 --duration 20
```

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| **the port:** fresh, % | 84, 90, 88 | 65, 63, 81 |
| the city's typical latency, ms | 80, 71, 73 | 110, 112, 85 |
| longest gap, s | 6, 11, 13 | 12, 13, 5 |
| CPU a report, µs | 235, 230, 232 | 234, 237, 238 |
| a node's writes, GB a day | 159, 163, 164 | 345, 327, 329 |
| accused, of 10,790 | 72, 70, 59 | 67, 32, 49 |
| reports that the fleet sent over 5 ms late, % | 13, 6, 6 | 44, 32, 6 |
| seconds that the processors waited for their host, with the pilot's runs | 28, 2, 7 | 100, 75, 7 |
| **the pilot on 120 nodes:** CPU a report, µs | 277, 265, 260 | 283, 302, 278 |
| the city's p99, ms | 13.2, 13.2, 12.9 | 13.5, 13.7, 13.5 |
| a node's writes, GB a day | 11, 10, 10 | 19, 19, 19 |
| **on 8 nodes:** CPU a report, µs | 182, 169, 178 | 192, 184, 173 |
| the city's p99, ms | 36, 36, 43 | 40, 42, 36 |
| a node's writes, GB a day | 207, 209, 209 | 267, 261, 262 |

Only the port's third pair is a fair one, since the host took time from the others. Both programs marked over 99% of its scenes truncated, and broke promise 5. No run broke another promise, as far as shows without the reports.
In the pilot, 0.7.0 broke promise 5 on two seeds of three, and 0.8.0 on one.

The growth of the writes was not traced. The learned judge's tallies, which every dossier now carries, are the first place to look.

## Faults and overload

The seeds are 94201 to 94203.

```sh
scripts/bench --seed S --scenario scenarios/yard.toml --node-cores 8 --warm-up 8 --duration 17 --kill-at 8
scripts/bench --seed S --set traffic.connected=1200 --set traffic.unconnected=800 --set hot_spot.connected=150 \
  --nodes 12 --zones 3 --duration 20 --zone-at 6 --zone-for 10
scripts/bench --seed S --nodes 1 --node-cores 1 --scenario scenarios/hot-district-600.toml --warm-up 4 --duration 12 \
  --set traffic.connected=N --set 'city={columns=5,rows=5}' --set hot_spot.radius_m=450
build/harborline simulate --scenario scenarios/intersection.toml --seed S --duration 24 --city CITY --reports REPORTS
bench/failover.py kill --city CITY --reports REPORTS --faults 3    # or stop
```

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| the yard with its leader killed: longest gap, ms | 195, 239, 270 | 224, 294, 427 |
| CPU a report, µs | 485, 642, 611 | 661, 652, 663 |
| a zone is killed: longest gap, ms | 181, 179, 152 | 173, 230, 220 |
| the junction's leader is killed: the worst of three gaps, ms | 193, 171, 165 | 206, 218, 231 |
| or paused | 209, 225, 210 | 238, 243, 275 |
| 1,400 vehicles on one core: fresh, % | 59, 58, 62 | 57, 54, 59 |
| 2,800 | 6.5, 8.6, 7.6 | 5.3, 5.7, 6.3 |

## The first day

These replays are of c4d44fa3. [Detection](../docs/detection.md#the-first-day) has the table and its commands.

With 5% of vehicles sensing, 91% of people at equipped junctions were verified, 76 of 95 phantoms there were flagged, and none of 1,723 senders was accused. The targets were 80%, 80% and under 2%, so the second is met with nothing to spare.

**A sender of positions that is not there is seldom caught.** One of 57 such cars and none of 52 such phones were flagged within three witnessed seconds, though the scripted streets catch both. More witnesses did not help: with half of the vehicles sensing it was none of 21. This was not traced.
