# The storm after a takeover

On three one-core machines, the 300-vehicle intersection lost up to 1,100 reports when its leader was paused, and after a
power cut the first leader was deposed as silent 150 ms into its term. On a large machine none of this showed.

## Reproducing it

`bench/small_machine.c` pins each local node to a core, multiplies its processor time by `SLOWDOWN`, and charges
20 us a packet. At 1.5 the three nodes use 55% of a core, a little more than the real leader, and nothing was missed. So
the model is kinder than those machines, and the trials used 2.2 and 2.6. A count of each node's packets every 10 ms showed:

- The new leader's first turn took 70 ms. It fused every kept report before it cut a frame or read a probe.
- It answered every copy. A client sent up to five, and each answer was a whole scene of four datagrams, since a new
  leader has no base for a delta. Over 3 MB of answers went back through the other follower in 180 ms.
- Those answers came later than the clients' patience, so they resent, and the leader stayed behind for over 300 ms.
- The other follower passed on its kept reports as soon as it had promised, ahead of its promise on the same link.

One guess was wrong: the followers are warm. A profile of a leader's first 100 ms has twice the samples of a later
100 ms, spread over the same functions, and no signature check or building of indexes stands out.

## What changed

1. A lane that is behind keeps a backlog, and serves it in slices, each report once. Followers hold their kept reports
   until the leader serves. (570c385)
2. A client waits twice as long before its fourth try, and sends that try to one contact.
3. A dropped report's place goes to its vehicle's next.

The order is nearest deadline first. Newest first was not built: a client settles its older reports as unanswered when a
newer one is answered, so it would turn reports that could be fresh into misses. A cheaper codec for relays, and not
relaying to a leader under suspicion, were not built either, since neither shows in the profile of the leader.

## Figures

SIGSTOP to the leader, nine faults a row, rows of one slowdown side by side. The machine was a shared 32-core AMD EPYC
virtual machine with a load average of 50 to 120, so the worst cases include its noise. Data was on a RAM disk.

| slowdown | version | gap: median | worst | over 300 ms | reports missed: median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| 2.2 | before | 238 ms | 288 ms | 0 | 2 | 37 |
| 2.2 | all three | 200 ms | 326 ms | 1 | 0 | 126 |
| 2.6 | before | 743 ms | 897 ms | 8 | 1,209 | 2,015 |
| 2.6 | 1 and 2 | 329 ms | 523 ms | 6 | 227 | 696 |
| 2.6 | all three | 287 ms | 330 ms | 4 | 28 | 303 |

Other runs of the old version at 2.2 had gaps of 304, 319 and 613 ms. At 2.2, SIGKILL to the leader now leaves a gap of
160 ms at worst and no miss, though one handover back in six missed 113 reports. After SIGKILL to every node, the old
version deposed its first leader each time (three faults, on a real disk), and served everyone after 972 to 1,037 ms. The
new one deposed none in nine, and took 282 to 459 ms.

## What is left

The new leader must still send each vehicle a whole scene, twice the datagrams of a delta, on top of its usual work. A
core with little to spare works that off too slowly, and a gap can pass 300 ms. On one-core machines it did in 5 of 30 failovers, the worst
at 497 ms. [Fronts](fronts.md) take those scenes from it.
