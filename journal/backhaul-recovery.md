# Recovery on a thin backhaul (Z10)

## The problem

24 nodes served 400 vehicles over a shared token bucket with 1.5 or 2 times their usual 57 Mbit/s. After an outage of 3 s, under 20% of reports were fresh for as long as
anyone watched, with about 70 candidacies a second. A counter at the lane's exit said what was sent, in Mbit/s of payload:

| | usual | stuck |
| --- | --- | --- |
| rounds' patches | 42 | 8 to 11 |
| views | 10.5 | 3 |
| standbys' patches, and whole copies | 2.4 | 3 |
| promises, with their patches | 0 | 25 to 35 |
| relayed reports and their scenes | 0 | 22 to 29 |
| doubts and their answers | 0 | 5.5, in 20,000 messages |
| custody, strays and forwarded mail | 0.2 | 4 to 9 |
| packets a second | 6,000 | 20,000 |

The full router made a round trip take 130 ms. A follower gives up after 40 to 100 ms, and a candidate counts as stalled after 100, so no election could finish before the next began.
Bulk copies, which I had expected to be the cause, were 3%.

## What was tried, in order

Percent fresh in each second after the outage. The machine's load was between 20 and 100 throughout.

| step | outage | fresh |
| --- | --- | --- |
| 0.5.0 | 3 s | 18, 8, 13, 14, 12 |
| elections back off, repeats slow down, a promise's patch goes once, lateness is relative | 3 s | 29, 41, 66, 76, 77, 66, 49, 43, 36 |
| and the backoff fades slowly while commits are slow, probes wait, resends are not relayed | 3 s | 28, 67, 75, 93, 99, 100 |
| the same | 30 s | 15, 10, 11, 45, 66, 87, 99 |
| and strays are thinned, standbys are probed first and spread out, links rank their messages | 3 s | 38, 97, 100 |
| the same | 30 s | 68, 94, 96, 100 |

The first step ended the elections but left the link full, and the storm came back when the backoff had faded. After 30 s nearly every vehicle had left its holder, and
their forwarded reports were 50 Mbit/s. One run collapsed with no outage at all, from every standby's refresh falling in one second.

Each part by itself, as the loss when it alone is switched off at that last step, after 10 s of outage, one run each:

| without | candidacies | fresh |
| --- | --- | --- |
| nothing | 0 | 54, 98, 100 |
| the wait before standing | 47 | 43, 81, 97, 100 |
| slower repeats, later probes and slow fading | 0 | 27, 74, 97, 100 |
| lateness relative to the quorum, and probing standbys first | 24 | 24, 79, 89, 94, 53, 30, 29, 49 |
| a phase for each standby's refresh | 0 | 20, 88, 100 |
| dropping resent copies | 0 | 22, 63, 80, 97, 100 |
| thinning strays | 0 | 25, 62, 99, 100 |
| ranking on links | | the run was unhealthy before its outage, at a load of 100 |
| pacing a promise's patch | | likewise spoilt: a run with no election sends no promise |

The load rose from 69 to 100 down this table, so small differences mean little. The standbys matter most: when every follower is late they double the largest flow, which keeps every follower late.

## What the simulator then found

With five cars, the usual traffic is 1.3 Mbit/s, and messages that cost the same at any load dominate. Failures in 200 seeds at 1.5 to 2.5 times that:

| change | failures |
| --- | --- |
| the above | 40 |
| a doubting follower tells the others once, not every 10 ms | 15 |
| each promised epoch adds to the backoff, a backed-off leader calls standbys later, and the clock's fix below | 6 |
| the stated need has a floor of 100 kbit/s a replica, and 99% fresh is demanded too | 3 in 600 |
| slow commits alone hold a backoff of 200 ms | 3 in 1,000, then 5 in 1,500 with fairer wires |
| a standby's refresh ends when it has what it was sent, and a new leader counts as slow until it commits | 0 in 1,000 |

Two of the next 1,000 seeds failed. In one, a choke of 27 s set back a clock that had never been confirmed, so a node that has backed off now excuses late bulletins.
In the other, after a choke to 7%, a vehicle still lacked weight at 5 s, after the handovers back to the preferred leaders. That is open (`--narrow --seed 7100225`).

The floor is a change of the claim and not of the product. Below it, 3% of seeds took over 5 s.

- **A slow standby was asked for ever.** Its refresh ended only when it held the newest version, which it never does if an answer takes longer than a round. The small live test failed with 84% fresh until this was fixed.
- **A right clock was set back by up to 6 s.** A node took bulletins that were over 1.5 s late for 1.5 s as proof that its clock was fast. Its scenes were marked stale. Now a recent confirmation, or a round trip that allows its time, outweighs them.
- **A clock could be set 91 ms wrong and confirmed,** behind an uplink of 110 ms. Seed 1395 came upon it once the runs had changed. The node's clock had jumped, and it dropped the exact correction at once, since no vehicle had borne it out for 5 s.
  That holdover now begins at the jump. A node that must guess behind such an uplink can still be that far out. Centring the guess mends that, but costs 10 ms of error where an echo is only loose, so it is left open.
- Slow disks everywhere and a slow radio set off the same storm as an outage does, and the same changes end it.

## What failed

- **Waiting out the whole backoff for any leader.** The register's random faults demand a leader within a second of the last fault, and one took 1.5 s. Only a leader that still speaks now gets all of it.
- **Sending a promise's patch once for each link.** It is right over TCP, but the register's tests lose messages without breaking links. The repeat now waits for the backoff.
- **Sending only two probes to the leader.** Nine failures in place of 15, but at 2% loss it deposed healthy leaders. Probes are saved only while backed off.
- **Calling standbys later by the backoff alone.** A new leader then waited 300 ms for a dead follower on a quick network, in 5 seeds of 1,600. The extra is now at most four times what the quorum takes.
- **Slowing polls with the backoff.** They renew the lease on slow disks. Only unanswered ones slow down.
- I did not build a signal from TCP's round trip, since delayed acknowledgements add 40 ms on quiet links, and it would say nothing of slow disks.
- Strict classes on a link would let a reminder pass its own patch, and draw the patch again. Fair queueing by region keeps every order that the register relies on.

No safety rule changed, so the models are as they were. The cost: within 3 s of an outage, or while commits are slow, a failover takes up to about half a second longer.

## The live test was narrower than it said

In the whole suite it failed, and then in 2 of 6 runs side by side. Scenes were 98 to 100% fresh in the second second, and dipped to between 84 and 97% for a second or two, 5 to 8 s after the return.
With no fault at all, this recording's traffic grows from 16 Mbit/s in seconds 3 to 6, where the test measured it, to 19 to 21 in the seconds that it watches. So it was watching at 1.2 times the usual bandwidth.
It keeps the early figure for the five seconds of recovery, and then gives 1.5 times what a run with no fault uses in the watched seconds. Six runs of six gave 100% there.

A second reader found that looser, since more bandwidth could itself end a collapse. So the test also demands a whole second of 99% before the step.

[Standbys that were called in too soon](standbys-on-a-nearly-full-backhaul.md) caused the dips.

## Slow disks passed a region round

Measuring a follower's lateness against its fellows made equally slow disks look dependable, so a leader on a slow disk handed over to another. `SlowDisksMarkNoSceneAndOnlyDelayACatch` failed on 8 seeds of 100, one of them its own.
A successor must now be quick by the fixed 55 ms. One seed of the 100 had [another cause](standbys-on-a-nearly-full-backhaul.md#slow-disks-that-still-passed-a-region-round).
