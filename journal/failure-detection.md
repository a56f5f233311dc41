# Fast heartbeats, or detection prompted by clients

## The problem

A report has 150 ms. If its region's leader is paused or loses power, no link breaks, and the followers must notice and
take over within about 100 ms. Anything that fast also mistakes a leader that is waiting for a processor for a dead one.

## Options

All four are d34d525 with one constant changed. Every figure is from `bench/failover.py`, on a shared 32-core AMD
EPYC virtual machine whose load average was 30 to 55.

- **Prompted:** a follower probes when a client resends to it, and gives up after 4 probes 10 ms apart, or up to 10 if the
  leader is new or was lately slow.
- **Heartbeats:** the leader sends one every 10 ms. Two missed ones start the same probes, and clients are ignored.
- **Fixed:** prompted, always 4 probes.
- **Hasty:** prompted, from 2 probes.

| | prompted | heartbeats | fixed | hasty |
| --- | --- | --- | --- | --- |
| gap on SIGSTOP at the hot intersection: median, worst of 6 | 200, 224 ms | 175, 182 ms | 208, 242 ms | 171, 192 ms |
| reports that missed 150 ms in those | 0 | 0 | 0 | 0 |
| CPU of 120 nearly idle regions on 12 nodes, in 30 s (2 runs) | 13.7, 11.3 s | 50.2, 39.2 s | | |
| needless epochs in those | 4, 0 | 16, 0 | | |
| needless epochs, busy: 4 regions in 41 s (5 runs) | 0 | 0 | 0 | 0 |
| needless epochs, saturated: 120 regions in 30 s (2 runs) | 474, 251 | 242, 158 | 399, 446 | 500, 319 |
| reports missed in those, of 156,017 | 15,795, 13 | 1,615, 3,288 | 1,723, 1,252 | 532, 3,533 |
| epochs for 6 power cuts at the hot intersection (6 is ideal) | 6 | | 12 | |

"Busy" ran the four side by side on two cores, with 8 or 32 spinning processes. "Saturated" put 12 nodes and 600 vehicles
on two cores with 2 spinners, one run after another, so other users of the machine and its disk moved those figures more
than the design did. About half of their epochs are handovers back to the preferred node.

## The choice

Prompted. Heartbeats end a pause 25 ms sooner, which saved no report, and cost about one core for the pilot, half of its
whole budget, whether or not anything is wrong. Hasty buys the same 25 ms for nothing on loopback, but 20 ms is too
close to a frame's work plus a real network's round trip. That part is a judgement: these runs don't show it failing.

## Wrong guesses

- **Spinning neighbours cause needless takeovers.** They caused none. The scheduler wakes a mostly idle process promptly.
  Takeovers come when the nodes' own work fills the cores, or the disk stalls.
- **Heartbeats would cause more of them.** Saturated, they caused fewer in both runs. Two noisy runs don't settle it. It
  may be that constant probing keeps the measure of a slow leader fresh.
- **Four probes are always enough** (7282c0a). After each power cut the hot intersection went through three epochs. The
  first leader was deaf for 50 ms with the reports that had waited, and was deposed. So was the second. The load that
  makes one leader slow moves with the leadership, so a fixed limit can oscillate for ever. `Tolerance` is the cure.
- **Deadlines that had been put off were waking idle lanes for nothing.** They were, but making them exact (3df873e)
  changed nothing measurable: 12.1 s against 11.3 s in the idle run.

## What is left

A saturated machine still spends two to four epochs a region in 30 s, and each costs a cold start. At that rate, day
and night, a region's 2^25 epochs would last eight years.

## Patience has a ceiling

On one-core machines a destroyed leader cost 858 reports, 10 s after a city-wide restart, and a plain power cut none.
`bench/failover.py stalls` reproduces such a loss with two short pauses before the fault. Each defence against a slow leader had
made a dead one harder to see:

| defence | its cost | now |
| --- | --- | --- |
| 20 probes after two needless takeovers | 160 ms more | 8 at most, and only after a stall that patience could have ridden out |
| clients wait 120 ms to resend | followers began to probe 85 ms later | 95 ms, and one report in 16 is resent on time |
| clients wait for their second slowest answer | two stalls put that near 200 ms | capped at twice the median, plus 10 ms |

A fourth cost was reasoned and not measured. A follower that had restarted checked 300 certificates in the middle of its takeover,
so a leader now has its vehicles introduce themselves again.

| at `SLOWDOWN=1.5`, four faults a row | gap, ms | reports missed |
| --- | --- | --- |
| 0.1.0 | 410 to 430 | 575 to 654 |
| 10 probes, and the clients' changes | 304 to 362 | 281 to 301 |
| 8 probes | 274 to 300 | 17 to 131 |

Those ran at a load average of 13 to 17, and the first at an unrecorded one. At 60, the first and last were 401 to 539 ms and 321 to
435 ms. A new leader catches up only a third faster than reports come, so a takeover that ends 20 ms too late loses 100 ms of them.

The price is that ten stalls of 160 ms now cost ten takeovers, where they cost two. With seven probes, the test of a leader that
is busy for 80 ms in every 100 had more takeovers than it allows. So after stalls, a death still costs
some reports.

## Which ways to doubt earn their place

Each was switched off alone, in the register's rig with five members. I expected to delete two or three. Each turned out to be the only
thing that meets some fault, so all stay.

| switched off | the fault that shows it | with | without |
| --- | --- | --- | --- |
| 150 ms of silence | a paused leader with no clients | 151 ms | never |
| a client's resend | a paused leader | 50 ms | 151 ms |
| another member's doubt | the same, since a standby hears nothing for seconds | 50 ms | 2,851 ms |
| a broken link | a killed leader | 10 ms | 151 ms |
| the leader's own word | its disk fails | 10 ms | 40 ms |
| a stalled commit | a leader that sends and can't hear | 301 ms | never |
| stepping aside after three stalled writes | a disk that takes 120 ms | 660 ms | never |
| trying one's own disk first | every disk takes 400 ms | over 40 commits in 40 s | 4 |
| more probes for a new leader | any leader is busy 80 ms in 100, 100 times | 1 takeover | 100 |
| more probes after a slow answer | 30 stalls of 75 ms | 2 takeovers | 30 |
| no handing back for 15 s | 10 stalls of 160 ms | 10 takeovers | 20 |

The leader's own word gains least, and is one line. The last three changed nothing in `takeover_bench`, which has no stalls.
