# Reports are recorded by an operator's client

`calibrate` and `diagnose` need a fleet's reports, and a live cluster kept none. Nodes could have written them to their own
disks. That puts a write beside the register's syncs, wears cabinets' flash, and leaves 120 files to collect, so it was not
built. A recorder subscribes on the operator feed instead, where a backlog drops what is fleeting and never waits. While nobody
subscribes, the tap is a loop over no subscriptions.

Dropping must not be silent, since a recording with holes looks like a sensor that misses. Each node numbers the reports that
it sends for each region, and the recorder counts the gaps.

Many nodes' streams have to become one order of arrival. A watermark at the newest arrival time would let one node with a fast
clock shut all others out, and the operator's own clock may be wrong. So a line is written once it is the earliest that is
waiting and has waited 3 s by the recorder's monotonic clock. A test holds that case.

Measured with 120 vehicles on three nodes, on a shared 32-core machine at a load of about 25, in alternating spans of 3.3 s:

| CPU for each report, us | five spans | median |
| --- | --- | --- |
| all nodes, nobody recording | 316, 333, 380, 328, 319 | 328 |
| all nodes, all regions recorded | 369, 391, 398, 355, 352 | 369 |
| the recorder | 34, 45, 38, 32, 35 | 35 |

Nothing was lost. A line is about 7 kB, so the whole pilot would be 280 MB a second: record a few regions.
