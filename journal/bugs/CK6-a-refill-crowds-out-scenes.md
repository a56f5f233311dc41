# CK6: a blank disk's refill crowds out scenes on a narrow backhaul

Found in the fault simulator, by tracing why a follower was still fetching its copy 5 s after the faults. It is [SA9](SA9-a-copy-that-can-wait-takes-the-whole-line.md), which was found apart at the same time, and whose fix mends it. It has not been tried on real nodes.

**The follower is not late.** `--narrow --evidence 2000` failed that way on seeds 11 and 17. In the second, a machine had lost 8 MB, and its line carried 166 KB a second. The simulator's 5 s can't be met there.
In 16 scripted refills, each took 1.2 to 2.1 times what its bytes need on an empty line.

**How it shows.** One machine of five comes back with a blank disk. Four regions have 400 KB each, and all share 420 KB a second, about twice their usual traffic. With routers' buffers of 200 ms, 6% of the reports get a fresh scene
that is not degraded, until the copies have come. With buffers of 15 ms, or small regions, at least 97% do. Meanwhile a replica that waits for its turn can say that it hears no leader or can't trust its disk, and mention a vouch.

**Cause.** Slices are asked for 256 KB at a time, with no pause, so they keep the buffers full. Commits and relayed reports wait behind them.

**What was tried.** Each request was sized by the gaps between the last one's slices, to take about 25 ms. For copies that their region can do without, that gave 7%: a slow leader makes its copy urgent.
For all copies it gave 16%, since several are fetched at once and two slices already take 40 ms. It would take pauses between requests, across the whole node, and those lengthen the time with a copy too few.

**Test.** `Refill.NorDoesOneOfLargeRegionsThroughLongBuffers` in tests/faults/refill_test.cpp failed before that fix. A refill now takes up to 13 s, which is SA9's cost, so the tests' limit on that went from 12.6 to 20 s.
