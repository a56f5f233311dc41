# Fronts for a crowd

## The problem

On one-core machines the 300-vehicle intersection [had too little room](hot-intersection-on-small-machines.md). In one region of the
120-machine pilot it was 94.8% fresh. Alone, 5 of 30 failovers left a gap of over 300 ms, the worst 497. Our advice was to give each arm a region.

Counting each machine's packets every 100 ms showed how it fails. After a takeover that ends a little late, every vehicle sends two or three
copies, and each answer is a whole scene of four datagrams. One heir read 130 to 830 datagrams in each 100 ms and sent under 20, for 700 ms. Its
core was full, and the node had only a third of it: the rest went to the network's code. So the trouble is not the steady load, but that a
change of leader multiplies the packets just when there is least room.

## Options

| option | commit | result |
| --- | --- | --- |
| a region for each arm | | It works, but the operator must know beforehand where crowds will be |
| the followers front | 7dd3ab2 | Gaps of 300 to 590 ms. The heir was already busy with half of the vehicles. Its raw measurements were not kept |
| two spares front | ad99a81 | Kept. The heir gets no datagram, and the vehicles keep their deltas |
| TCP Reno on the links, in place of these machines' BBR | not committed: one `setsockopt` | No gain in three runs. The hot p99 was 23, 43 and 28 ms, against 22, 31 and 32 |
| clients wait longer for a contact that is behind | 7dd3ab2 | It came with the fronting followers. Fronts ignore such copies, so f16f96e took it out, unmeasured |

The runs are of a small pilot, which has the hot junction's neighbours too: `harborline.toml` with two columns and rows, 790 connected and 220
other vehicles, on 16 one-core machines at MTU 1500. Each lasted 36 to 46 s, with the leader paused twice and killed once. The two versions took
turns on the same machines. For the lower rows, a program of higher priority took 40% of every core, since these machines differ by about that.

| | version | runs | hot p99 of a usual second | gaps at a fault, over 300 ms | worst | hot reports missed in each run |
| --- | --- | --- | --- | --- | --- | --- |
| as they are | no fronts (8c65213) | 5 | 14 ms | 2 of 15 | 905 ms | 0, 0, 0, 792, 1,824 |
| | fronts (a7e516e) | 5 | 18 to 25 ms | 0 of 15 | 273 ms | 0, 0, 0, 0, 566 |
| 40% taken | no fronts | 3 | 18 to 25 ms | 6 of 9 | 709 ms | 1,350, 1,983, 4,099 |
| | fronts (5473d93) | 3 | 29 to 32 ms | 1 of 9 | 416 ms | 0, 178, 659 |

An hour later the generators' own work took a third longer. With 40% taken, eight runs with fronts then missed 3,298 to 16,830 hot reports each, and with
none taken 0 to 58. So fronts move the edge, and a core at under half of these machines' best speed is still past it.

With the junction alone and the machines at full speed, neither version missed a report in 32 faults each, half of them on three nodes.

## The choice

Fronts cost the crowd about 7 ms, and a third more CPU in all, so only a node with one core uses them. They are no cure for a core that is too slow to
fuse: the 416 ms was an heir that spent all that it had on catching up.

## Wrong guesses, and what review found

- **Fronts would halve the leader's load.** Its machine sends 8,600 TCP segments a second where it sent 13,000, and the node's own time is
  nearly the same. Views, commits and the feed remain. The gain is that a stall no longer feeds itself.
- **A follower that stands in could take fronts like a leader.** Its routes bear the lost leader's epoch, so the fronts went back and forth between the two.
  20 of 9,185 simulator seeds with `--crowd 2` lost half of a vehicle's scenes, and none of the 200 in the test suite. It now takes none (5473d93).
- **Every heir tells the fronts.** One of 0.2.0 doesn't, so a follower now points the way, and a front asks.
- **A copy that crosses its answer is waste.** Not if that answer left through a front that the vehicle can't hear: 82% were fresh with one such front, and 45% with two.
  Copies are now answered while the leader keeps up (8cecf5e). Four pairs of overloaded runs showed no cost: 28,086 missed, against 26,869.
- **A crowd is known by its dossiers.** They come last when a fleet appears, so its reports are counted too.

## Stalls with no fault

We had seen gaps of 300 to 580 ms, of unknown cause. There are two kinds.

- **A handover** set off the same storm as a takeover: 380 ms in one run without fronts. With them the worst in the table's runs was 175 ms.
- **The network loses a path** for up to a second. The 566 missed reports above were one such: a generator's datagrams to a front stopped for
  0.9 s and then came in a burst, while several machines retransmitted at 200 and 400 ms. No core was busy. Another, of 700 ms, hit an ordinary
  region. One lost path costs nothing in `tests/faults/crowd_test.cpp`, so we take it that several went together, though the counts don't prove it.
  The pilot's one stall in ten minutes was of this kind too: one generator retransmitted 48 segments at once. Nothing was changed for these.

## What is left

- A cluster of three has no spares, and relies on followers that [stop relaying copies](bugs/FK1-a-follower-drops-a-crowd-that-lost-its-fronts.md).
- One node may front for two crowds, and placement still knows nothing of traffic.
- A front's naps, and the leader's, are most of the 7 ms.
