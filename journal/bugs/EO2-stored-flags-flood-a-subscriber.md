# EO2: a long history of flags breaks `record`, and the console calls healthy regions down

**Found by** a tester of the operator's tools.

**How it showed.** Three nodes lead two regions each, with no fault, and have 1 Gbit/s links to the operator. Each region keeps about 7,400 events with reasons of 1,900 bytes, which is within
the documented limits. From then on `record --seconds 10` records no report at all, and exits with 1. The console's overview shows a region that is serving as `down`, with "none of its replicas answers: start them",
and has no figures. It happened in two runs of two, also at 100 Mbit/s. With the same number of events and short reasons, both work.
What counts is 16 MiB of stored flags and events in the regions that one node leads. By calculation, 20 regions that each keep their 8,192 flags reach that with no long reasons.

**The promise.** docs/console.md: the console shows each region's health, `record` records live reports, and a region keeps 8,192 flags and as many events, with reasons of up to 2,000 bytes.

**Cause.** `Host::on_request` answers each `Subscribe` with `publish_stored_flags`, which sends every stored flag and event as an ordered message of its own, in one turn. `BacklogLimit` allows 16 MiB of
small messages, so `Connection::send` aborts the link with "too much was waiting to be sent". The client subscribes again, and it repeats for ever. The console asks for the status on that same link. Neither `record` nor
the console uses the stored records. Below the limit they still hold up the feed, whose reports and scenes are fleeting: on an unlimited link `record` lost one report, and `drive` 0.2 s of scenes, and both exited with 1.

**To repeat it.** Put three nodes in network namespaces, on a map of six regions. Get 480 flags, let the vehicles park, and run `flags hold --open --reason "N xxx…"` 93 times, with 1,900 bytes and a different N each time.
Limit each node's cable with `tc qdisc add dev cable root tbf rate 1gbit burst 256k latency 5ms`. Run one client, then `record --seconds 10`, then `console`, and read `/api/overview`.

**Fix.** A subscription names the time from which it wants stored flags and events, at once and from each new leader. `drive` and `fleet` name their own start, since they left out older ones anyway. `record` and the console want none.
The console still hears of each new flag.

**A second cause.** At 100 Mbit/s the overview still called serving regions `down`. The console read the whole list, 85 MB, every 5 s, on the links that carried its status questions, which get 1 s.
Now the list comes on links of its own. Each question also names the revisions that the console has, and a node leaves out a region that is unchanged. A revision is a hash of what the region keeps,
since a count of changes would repeat after a restore. A region that changes is still sent whole. It costs one more connection to each node.

**Tests.** `Subscription` in tests/host/subscription_test.cpp. Both failed without the fix.
For the second cause, `AskFlags.BringsAListAgainOnlyIfItDiffers` there, and tests/live/test_long_history.py.
