# The baseline

Commit 428073d50752e322eba5edb255e90398587895c2, called `baseline`, is the first that runs the whole pilot with a fleet
that keeps up. Nothing in it is tuned. Later versions are measured against it with `scripts/bench`.

The pilot's 4,000 vehicles on one otherwise idle 32-core AMD EPYC virtual machine, three runs of 8 s each:

| | 120 node processes | 8 node processes |
| --- | --- | --- |
| city: p50, p99, p99.9, ms | 4.9-5.1, 11.8-12.3, 13.5-14.7 | 4.8-4.9, 11.6-11.8, 12.3-12.6 |
| hot intersection: p50, p99, ms | 7.3-7.8, 13.2-13.5 | 6.9-7.7, 12.6-12.9 |
| fresh | all | all |
| all nodes' CPU a report, µs | 258-270 | 157-172 |
| a node's peak memory, MB | 30 | 56 |
| a node's writes, GB a day | 152 | 2,256-2,261 |
| honest vehicles flagged, in 11 s | 11.0-11.4% | 11.0-11.2% |
| hidden trucks, phantoms, moved cars caught in 3 s | 5 of 6, 6 of 6, 6 of 9 | 6 of 6, 6 of 6, 6 of 9 |

Latency was already within its aim. The detector was not usable: at 36 false flags a driving hour it would have flagged
the whole fleet within minutes. On the same machine while other work kept it busy, the fleet of the 120-node run fell 26 s
behind and no report was fresh, so read the benchmark's "sent over 5 ms late" line before anything else.
