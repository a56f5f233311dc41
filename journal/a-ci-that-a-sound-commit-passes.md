# A CI that a sound commit passes

**The problem.** CI refused 0.8.0 four times, each for one or two of about 1,240 tests on real nodes, and never for the same one twice. Retries and longer limits were ruled out, so each cause had to be found.

| refused for | cause | remedy |
| --- | --- | --- |
| the crowd's fronts | A follower and the leader dropped copies of reports. Tests also tied their nodes to the same cores | [FK1 and FK2](steadying-three-fault-tests.md), and reserved cores |
| the alarms | No liar had weight. An honest car lacked it, since a takeover stalled the search for its dossier. The outcome also turned on which epoch old disks reached | [Objects also leapt between two drives](bugs/an-honest-car-with-no-weight-after-a-rollback.md). Both are mended, and [each outcome is staged](bugs/FK5-tests-of-old-disks-left-epochs-to-chance.md) |
| faults, and continuity | Not proven. Both fail beside busy processes that have sessions of their own | Precedence, and a watcher on each core |
| a zone's loss | One slow sync made four members not `working` | [FK3](bugs/FK3-one-slow-sync-makes-a-member-not-working.md), and bulky files in memory |

## The rig

**Processors.** Linux shares them among sessions first. All workers, their checkers and their Python vehicles had one session, and so the share of one node. Now each worker has a session, and workers, nodes, drives and the watchers are at nice -15.
Commands with no deadline, such as `simulate` and `check`, leave the worker's session.

**The disk.** The first guess was the kernel's writing back of dirty pages. But this machine keeps those for ten minutes, and a test's folder is gone by then. By reading, it is the program itself: it syncs each output as it ends, so a crowd's 575 MB went to the disk at once, ahead of every other cluster's commits.

| option | verdict |
| --- | --- |
| All temporary folders in memory | Refused, since the nodes' syncs would cost nothing |
| Folders in memory, with links to the disk for clusters | Refused. Many tests make clusters in other ways, and those stores would end up in memory unseen |
| Links to memory for `drive`'s logs and simulated recordings | **Chosen.** A failed test's files are copied back. The largest folder left on the disk has 270 MB |
| No sync of outputs in tests | Refused, since the tests would run another program than users do |

**Stalls.** One watcher went round the 32 cores, and came up to 20 ms late to a stall. A pulse that is 40 ms late marks scenes, and one run in 40 of a continuity test failed so, with no stall on record. Each core now has a watcher. That this was the cause is likely, and not proven.

## The schedule

The tests on real nodes had run beside compilers and fuzzers, to save time. They now have the machine alone, 14 at once, after a `sync`. They come before the sanitizers, whose build leaves the most to be written, and a failed stage ends the run.

## What it gave

Precedence and the files in memory went in together, so neither has a gain of its own. These runs were beside builds and other clusters, at loads of 40 to 200 on 32 cores.

| run | tests | failed |
| --- | --- | --- |
| every test that starts nodes, with only the rig changed | 1,244 | 0 |
| the same, with most fixes of the product | 1,280 | 0 |
| 13 cases that a reader thought racy, among them three rolling upgrades, 20 times each | 260 | 0 |
| 12 more cases, with both upgrades that stop the cluster, 16 times each | 192 | 0 |
| the new tests of probation, events and restores, 20 times each | 420 | 0 |
| the eight tests that CI had failed, in turn, 14 at once | 170 | **1**, the alarms' test, for the leap between two drives |
| that test and two like it, once mended, 20 times each | 100 | 0 |

Another failure is not traced, and its logs were lost. An upgrade that stops the cluster left 98.6% of scenes fresh, against 99%, at a load of 90. It did not recur in the 32 runs above.

A gentler machine also shows less. A fault that needs starved nodes now shows only in the tests that starve them on purpose. [A second reader](a-fifth-reading-of-the-changed-tests.md) went through every changed test.

## Full runs

Every full run of `.ci/run` with this schedule is here, up to the commit of this entry, on which the next one runs. It had a compiler cache.

| commit | result | minutes |
| --- | --- | --- |
| 97bc2cdc | passed | 55: 10 for the builds and quick checks, 22 on real nodes, and 23 for the sanitizers. The first and last stages shared the machine with other work |

A rolling upgrade from 0.7.0 to that commit, back and forward again, kept all 75 decisions and every flag of 140 driving vehicles, with 100% of scenes fresh.

With the later fixes too, `scripts/bench --nodes 120 --seed 4711 --warm-up 8 --duration 20 --kill-at 8` kept promises 1 to 4, with every scene fresh and a longest gap of 212 ms. It broke the fifth, since 1 of 8 hidden trucks was never flagged. A report cost 294 µs, and a node wrote 20 GB a day. That is one run.

## Races that were only read

No run has failed by these, and they are not mended.

- `liars.catch` has 1.3 to 1.8 s between the flag and the end of its lie, so a longer stall of the disk would fail it.
- Two tests that give up staging in one stall fail their suite, since only one may.
- In `test_open_late_orders.py`, a sleep of 1.2 s decides whether a clear can be confirmed. The console's patience equals the leader's, 3 s, so the console may call a clear done that was not confirmed.
- `test_thinned_senders.py` dates a report by when the test saw its answer, and `test_backup.py` needs a backup to take over 0.5 s.
