# Research-grade sensors with default settings

## The problem

At 4fee6ec, a research-grade fleet that had not been calibrated had 49 to 76% of its honest vehicles flagged in ten minutes, by generator.
Its misses and ghosts outlast limits that were made for production trackers.

## Options

| option | false flags in ten minutes: held-out, simulator, flatland, raycast |
| --- | --- |
| Require `calibrate` first | 0.5, 2.7, 3.9, 3.3% once it is done. Until then, as above |
| Stretch every limit, up to four times, where both pedestrians and cars are missed in the open more often than the model says (c0649ca) | 2.6, 2.4, 2.1, 27.5% |

Both rows are from `bench/evaluate/run --seed 13000000` at 3a3010c, with about 800 and 250 drives a cell. The stretch is kept beside `calibrate`,
since a fleet's first day is uncalibrated. On the same production-grade recordings, 4fee6ec and 3a3010c flagged 173 and 171 of 6,132 drives.

## What failed

Raycast's research-grade makes still have over a quarter of their vehicles flagged, 38 of 65 as phantoms. The time to catch a liar under the
stretch was not measured.

The same commit joins a car that a liar calls a pedestrian to its real track, when the false name has got a track of its own. In the runs
used to tune it, those caught in 3 s rose from 85 to 93%.
