# Spreading a crowd over cores and nodes

## The problem

The ferry yard has 1,000 vehicles and 600 people in 3 ha. A region ran on one thread, and leadership went by a count of vehicles. On eight nodes the yard's six regions each filled a lane:
97% of reports were answered fresh, 92% of scenes were truncated, and a report cost 615 µs. Each lane had 167 vehicles, so the balancer took it to be a fifth full.

| of all the nodes' time, before the engine was made faster | share |
| --- | --- |
| judging: the search for a misfit 19%, sight 15%, matching bodies 12% | 66% |
| neighbours' views, five for each report | 8% |
| the store's coder | 6% |
| frames and answers, of 3.6 KB in 3.5 datagrams | 6% |
| rounds | 3% |

I had expected scenes of 1,400 objects to be the trouble. They were not, until the rest had been spread.

## How it was measured

A quiet 32-core AMD EPYC virtual machine ran two cases at a time, each on its own cores. Each cell is **one run** of 17 s after 8 s of warm-up, so only large differences mean anything. A kill came after 8 s.

```sh
build/harborline simulate --scenario scenarios/yard.toml --duration 1 --city yard.geojson --reports yard.jsonl
python3 bench/split_by_load.py yard.geojson yard.jsonl 2 > two.geojson
scripts/bench --scenario scenarios/yard.toml --seed 7102 --city two.geojson --node-cores 8 --fleet-cores 6 --warm-up 8 --duration 17
```

The seed was 7100 plus the number of regions. For the runs without clerks, `idle_cores` was made to return 0.

## First design: split regions by load

`bench/split_by_load.py` cuts the crowded part of a map into regions with equal shares of the reports. That is the state in which a live split would end, without the cost of getting there. The live split was not built.

| the yard's regions, on 8 nodes and 8 cores | fresh | truncated | cores used | p99 |
| --- | --- | --- | --- | --- |
| 1 | 56% | 99% | 1.3 | |
| 2 | 88% | 98% | 2.2 | |
| 3 | 98.8% | 67% | 3.2 | |
| 12 | 99.94% | 26% | 5.6 | 61 ms |

A region tracks 80 m round its roads, and the yard is 200 by 150 m. So every part tracks, saves and replicates nearly the whole yard, and fuses nearly every view. Twelve parts also mean that each scene waits on eleven neighbours, and the slowest marks them all.
A live split would besides need a segment to change its region, which frame numbers, homes and the signed map all rule out.

## Second design: judge in parallel, with one writer of the tracks that are shown

**Shared tracks** were set aside on paper. To judge a report, the tracker takes its vehicle's votes out and later puts them back, so that part stays on one thread, with the filling of some 500 looks. Those would then cross to another core,
at over 100 KB a report. The judge's census and its polls of visibility are written by every report too.

**Clerks** were built. A clerk is a second engine inside the region, with its own copy of the tracks. It judges a share of the vehicles, and the engines exchange views as neighbours do, but within the same turn. Only the chief cuts frames, is saved, and keeps the roll.
Custody, frame numbers and replicas know nothing of it, there are no locks, and the order of each engine's work doesn't depend on the threads. The same step lets a lane that is behind judge several regions at once.

| on 8 cores | fresh | truncated | longest gap | cores used |
| --- | --- | --- | --- | --- |
| 6 regions, as the map has them | 100% | 0 | 133 ms | 5.5 |
| with a leader killed | 100% | 4.8% | 230 ms | 5.8 |
| the same on 3 nodes | 99.86% | 14% | 338 ms | 5.4 |
| that, with no use of spare cores | 98.9% | 45% | 465 ms | 3.8 |
| 2 regions (88% without clerks) | 97.7% | 36% | 501 ms | 4.3 |
| with a leader killed | 97.7% | 45% | 902 ms | 4.5 |
| 1 region (56% without) | 78% | 99% | 259 ms | 2.2 |
| with its leader killed | 63% | 99% | 1,008 ms | 2.2 |
| 6 regions on **4 cores**, with a leader killed; no core was idle, so there were no clerks | 99.6% | 18% | 635 ms | 3.8 |

A later run with seed 7306 gave the same on 8 cores: 100% fresh, nothing truncated when calm, and a gap of 203 ms for the kill. On 4 cores it gave 97.7% when calm, and 97.2% with a gap of 927 ms for the kill.

With two regions and no kill, every miss came in the first 15 s, while clerks were being taken on and two leaders were deposed.

**What limits one region** is what its lane does alone: opening reports, fusing the clerks' views, frames, answers and commits. By a profile that is about 55 µs a report, or over half a core. The lane and its clerks take turns, so the clerks wait meanwhile.
Letting them run on would need dossiers to be lent out across commits and handoffs.

**Clerks cost processor time,** since each fuses every view: about 0.25 of a core each in the yard. That buys slack for a takeover, and is spent only where cores are idle.

### Does it change any answer?

- With one engine, `replay` wrote the same log as before, byte for byte, for scenarios/mixed-makes.toml.
- The yard as one region, replayed with one engine and with three (seed 4242, 25 s), caught the same 21 of 22 liars in 3 s, and accused 34 and 35 of 940. As six regions it accused 26. Those are all over the promised 2%, which is the judge's doing.
- With three engines forced on every region, 639 of the 640 tests of `region` passed. The other has a takeover every second among thinned witnesses. Heard as a view, such a witness denies nothing for its first 1.15 s at a new leader, as across any boundary.
- A second reader forced clerks on the tests of `replay`, and six failed. Three liars were **never caught**, since each engine's census and polls of visibility heard only its own vehicles. The yard had hidden that, with hundreds at each desk.
  The engines now exchange those voices each round, which mended four. In the other two, a lone fast car with no velocity changes its id once. By the code, that is because only the engine that judges a sender joins its first two sightings.
- `fault-simulator --costly` makes regions take clerks and change hands under its faults.

### Wrong guesses

- **That a clerk can only help.** On a machine with a load of 50 to 60, the six regions fell to 71% fresh with clerks. Threads waited a third of their time for a core, and a lane waits for its slowest clerk twice in each turn. A node now takes one only for a core that was idle.
- **That a pool's threads are alike.** The pool woke its eight in turn, so a clerk's tracks were never in the cache. Each part now has its own thread. The gain was not measured alone.
- **That an heir waits for memory everywhere.** On the busy machine, clearing new huge pages took 9% of the time, and new leaders were deposed as silent. A node that could inherit a costly region now keeps 96 MB ready.
  On the quiet machine, which keeps its memory, that gained nothing: a gap of 230 ms with it and 209 without.

## Not built: fused sums between neighbours

Views were 8% of the time. Groups, recalls, testimonies and the count of heads over accounts all need single votes.

## Leadership by measured cost

A lane times each region with a cheap clock, and shares its thread's processor time out by that, so that waiting for a core doesn't look like load.

Weighing the old rule by that cost would not have been enough. A full lane declined regions, and any member with room took them. Where every lane is half full, none has room for a region of 0.45, so a lane with three of those keeps them.
And when many lanes are full, all choose the same empty one at once. Both were seen on paper, and are now tests of the balancer.

So the lighter lane bids, with the load that it would then have, and the full one grants what lowers the greater of the two. Each counts what it has promised. It needs one new message, since the leader's bulletin already reaches every member each second.
[The port](the-ports-first-run.md) has its gain alone.

## Hurrying with time to spare

A leader with fronts left a report unjudged once it had waited 3 ms. When a change in the clients gave a test's cars other phases, one batch in each round had over 40 reports, and its last was hurried on a core that was under a quarter busy.
Such a leader now hurries only within a second of a wait of 10 ms. That was not measured on small machines, whose hosts stop them for longer than that several times a second.

## One core

The district of [the overload runs](shown-turns-and-located-drops.md), made into one region, served 900 vehicles on one core, all fresh, at 107 µs a report. It served 71% of the reports of 1,100, and 51% of 1,500. **The aim of 1,500 is missed.**
The engine is 41% of that cost, frames and answers 17%, commits and the store 12%, and reading reports 10%.

**Z11 is missed too.** As 13 regions, 2,800 vehicles got 2,500 and 2,060 fresh scenes a second in two runs, against a peak of 10,100. The longest gaps were 3.0 and 3.4 s, and 10 and 5 of 10 liars were caught in 10 s.
Judging is now a quarter of the core there. What does not fall with the reports served is about half, in small pieces: reading and refusing 14%, rounds 11%, commits and the store 14%, renewals 5%, and the feed's contributors 2%.
Saving the tracks in only one round of three would give back 4%, by those shares, and was not built. Clients that were told to send less would spare most of the first piece.
