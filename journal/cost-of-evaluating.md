# The cost of evaluating

A profile of a ten-minute drive gave fusion and trust only 21 to 29% of the time. The generator took 23 to 44%, and the
checker 17 to 30%. All figures are from a loaded, shared machine.

| change, each alone | before | after |
| --- | --- | --- |
| flatland shades only the bearings that a building spans | 542 samples in that function | 78 |
| the validation set skips panels behind the object, in a loop marked `omp simd` (in 52ec117) | 1,760 | 2,986, so it was removed |
| the same filter, gathered without a branch | 2,220 | 1,287 |
| traffic read from the cache, for a whole cell: flatland; validation | 1.9 s; 8.3 s | 0.8 s; 2.6 s |
| the checker's objects in a wrapped grid and not sorted rows | 24% of `check` in its two searches | 11% |
| its segments remembered by 4 m squares | 7.6% | 3.5% |
| those two, with its files parsed on other threads | 3.2 s, on 3.0 s of CPU | 2.0 s, on 3.2 s of CPU |

The generators' output is the same to the byte. The threads cost about as much CPU as the searches saved, so `check` on
files finishes sooner and is no cheaper. The simulator's largest cost is a sum over rays. Wider vectors would change its
order from one processor to another, and machines that share a world must agree, so it was left alone.

Drives skip the checks of objects, which have no bearing on false flags. The cache writes each object as its change
since the sender's last report, at about 430 bytes a report against 6,600 as JSON. Uncached runs go through the same
rounding, so a result never depends on the cache.
