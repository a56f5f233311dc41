# The learned judge in the pilot

**The question.** Does the pilot cost more, or catch fewer, with the learned ratio, the published records and senders' own places as ranges?

**The answer.** Not so that three pairs show it. The median cost is the same within their spread, and one run of the new program was 17% dearer than its pair.

The programs were 0.7.0 (c7815409) and a62e276d. They ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. `a → b` goes from 0.7.0 to the new one.

```sh
scripts/bench --nodes 120 --seed SEED --warm-up 8 --duration 30 --kill-at 15
```

| seed | CPU a report, µs | the hot spot's p99, ms | its gap, ms | liars in 3 s | accused, of 3,935 | honest with no weight, % |
| --- | --- | --- | --- | --- | --- | --- |
| 93101 | 282 → 274 | 65 → 28 | 274 → 161 | 43 → 43 of 45 | 0 → 2 | 0.59 → 0.55 |
| 93102 | 263 → 307 | 25 → 37 | 176 → 230 | 47 → 46 of 47 | 1 → 2 | 0.47 → 0.63 |
| 93103 | about 262 → 266 | 25 → 26 | 187 → 178 | 45 → 46 of 48 | 8 → 1 | 0.52 → 0.56 |

All but seven reports of 0.7.0's first run were fresh, and every one of the new program's. In that first run the machine's processors waited for their host, so it is not a fair one. The figure of about 262 is from the nodes' cores, since the line with the cost was cut off.
Both programs broke promise 5 on the first and third seeds, each by one late truck.

## With 20,000 senders of only a position

This is one run of the new program on 12 nodes, with no fault.

```sh
scripts/bench --scenario scenarios/harborline-announcers.toml --nodes 12 --seed 93103 --warm-up 10 --duration 15
```

24,127 senders sent about 63,000 reports a second, and the nodes took 12.6 cores, or 200 µs a report. 99.97% were fresh, with a p99 of 50 ms, and 12 of 24,062 honest senders were accused.
The pilot alone takes about 7 cores on 8 nodes, so such a report seems to cost about as much as one with 40 objects. The fleet sent 6.7% of its reports over 5 ms late, so the latency is partly its own.
