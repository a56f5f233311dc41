# Z16: a departed vehicle keeps about 2 KB of a node's memory

Found by a tester of an early release. Part of it is open.

**How it shows.** 10,000 vehicles each report for 2.5 s and leave. Twelve seconds later the node's resident memory has grown by 2.1 KB for each.

**The heap's profile.** With `MALLOC_CONF=prof:true,lg_prof_sample:14,lg_prof_interval:23`, `jeprof --base` gave 15.9 MB between the dumps before and after.

| where | MB | lasts |
| --- | --- | --- |
| `wire::Responder`: each sender's keys, tickets and runs | 9.1 | five minutes, to recognise replays, and for at most 100,000 senders |
| SQLite, under `Shelf::tidy` | 1.6 | probably its cache of pages |
| regions' work and fusion | about 3.3 | not followed |
| the rest | about 2 | includes the [170 bytes that stay](../enrolments-in-the-files-bytes.md) |

So over half is kept on purpose, and the measurement ends before it is freed. Nothing was changed: forgetting sooner would let older replays in.

**Open.** Resident memory drifts back to its peak. The likely cause is still that the kernel joins purged pages into huge ones again. That takes minutes to show, and has no test.

With `HARBORLINE_SLOW`, `test_departed_vehicles_cost_little_memory...` asks for under 200 bytes for each of 500,000 parked dossiers. It passed in one run of three, and 0.6.0 in its one run, with 177.
Two nodes ended at 142 to 159. The one that was refilled first fell to about 250 in both failures, and then rose, while idle, to 279 and 294.
