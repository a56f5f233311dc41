# The independent check of 0.8.0

A tester who wrote none of the product recorded what vehicles and operators sent and got back while real nodes failed, and held that against the promises.
[The check before](the-check-after-the-rows.md) lost its kit, so this one is in `bench/promises`. The machine's load was 70 to 330 on 32 cores, so safety was judged and freshness was not.

```sh
sudo HARBORLINE_RELEASED=$(scripts/build-release) python3 -m bench.promises --seed N --jobs 3   # about ten minutes
sudo python3 -m bench.promises crowd pilot --seed N --jobs 1                                    # 300 and 4,000 vehicles
```

## The kit

Each node has its own network and disk. Beside a simulated city, whose fleet is the load, is a ring road on which every truth is known.
Its 56 vehicles use the client library, time what it gives them by their own clock, and cross a boundary every 20 s. Eighteen lie in turn, and some of those park between lies.
Others send only their position, or share one group. A reviewer, whose directory has no rows and so can hide no loss, keeps listing and deciding flags.

The verdicts come from the manual, and use none of the product's code. `tests/live/test_promise_verdicts.py` plants 44 breaches in a sound record, at least one for each verdict that the record exercises.
The log of `fleet` drops frames that go back, so frames are judged only from what vehicles got.

## The promises, and the cases that each met

| source | promise | cases |
| --- | --- | --- |
| the brief | Frames only rise, and one number names one scene | 6,319,016 |
| the brief | No scene is fresh after 150 ms, even if the vehicle keeps it or is paused | 5,591,931 |
| the brief | A decided object has two witnesses, and on the ring a verified one was listed by three groups | 5,368,807 |
| promises.md | A degraded scene decides nothing | 34,065 |
| the brief | An unmarked scene has what its vehicle listed, what a neighbour alone listed, and each sender of a position | 7,545,370 |
| promises.md | A version has one trust and one count of flags, never falls, and is not used a second after its successor | 23,824,123 |
| the brief | A flagged vehicle has no weight from 300 ms on, until it is cleared | 1,684,070 |
| promises.md | A new leader inherits a truck's id and belief | 7,375 |
| the brief | A liar on the ring loses its weight in 3 s, and half a second more for each fault | 561 |
| the brief | Trust does not rise in a steady lie | 1,839 |
| promises.md | A liar in the city fares little better than in a replay with no fault, which tests the learned judge's state | 243 |
| the brief | No honest vehicle on the ring is accused, and faults accuse under 2% of the city's | 1,178 and 31 |
| runbook.md, backup.md | Nobody has weight in the first 4.5 s after a vouch, a restore or a restart by a majority | 2,778 |
| runbook.md, backup.md | An open flag is in every later list, through those and through old and blank disks | 49,782 |
| runbook.md | A confirmed decision stands in every later list | 100,101 |
| backup.md | It is in the audit once, unless a vouch or a restore may have lost it, and never twice | 2,465 |
| runbook.md, upgrading.md | No gap of 3 s in a zone's loss, a replacement or a rolling restart, or after a vouch or a restart by a majority | 2,964 |
| runbook.md, upgrading.md | One vouch is enough, the cluster becomes whole, no node crashes, and backups and upgrades succeed | 348 |
| privacy.md | A viewer decides nothing | 124 |
| privacy.md | An erased name is in no list and no file, and no log names a vehicle | 914 |
| privacy.md, standard-messages.md | An erased vehicle or a withdrawn pseudonym stays out | 22 |
| detection.md | Nothing is clear in a marked scene, or on one group's word | 1,096,860 |
| detection.md | No real object is on the ring's clear ground | 831,227 |
| detection.md | Under 0.1% are on the city's | 99 of 635,042, or 0.016% |

**Not checked:** what `prove`, `publish`, `drain`, `rekey` and the console promise, how long records are kept, the working-off of flags, upgrades from before 0.7.0, and a vouch across a cut or with `--force`.
The kit has no wrong clocks, no failing disks, and no power cut that loses unsynced writes. An earlier checker had those, and two of its campaigns were run again, below.

## The runs

31 campaigns on seeds 9002 to 9015 had 7.1 million reports, 556 faults and procedures, 1,481 flags and 2,320 confirmed decisions. They ran on seven builds.
Four were on 7a8c31f0, after the last change to the records. Six were on 000e7a6c, the frozen code, and three on 04626044, after the judge's last change.

| fault | times |
| --- | --- |
| kills, pauses, stutters and handovers | 213 |
| cuts, and one-way cuts | 68 and 41 |
| slow, lossy and narrow lines | 57 |
| the ring's vehicles paused | 28 |
| a zone's loss | 7 |
| one blank or old disk, and two old ones | 11 and 6 |
| blackouts with a blank or old disk | 25 |
| restarts by a majority, half of them with an old disk | 32 |
| vouches, restores and replaced nodes | 9, 17 and 2 |
| erasures and withdrawals | 10 and 12 |
| from 0.7.0 on, back, on again, and `upgrade` | 4 |

**No frame fell, no late scene was fresh, no flag or decision was lost beyond the stated limits, and no node crashed.** All 561 lies on the ring were caught in time.
Under about 25 takeovers in 100 s, 40 of 41 of the city's liars were flagged within 0.1 s of their twins, and the other 1.3 s later.
Outside the upgrades, 6 of 205 liars that the replay flagged were never flagged live, and 3 went the other way. Faults added three accused honest vehicles among 1,711, and spared one.

**The pilot** had 4,000 vehicles on 24 nodes for 65 s, with 2.6 million reports, of which 2.1 million were answered. It broke no promise. 57 vehicles were flagged, of which 4 were honest.
It met only a kill, a pause and a cut of 11 nodes. From the second at which other tests began on the machine, about 40% of its scenes were fresh and the fleet itself sent late. The cluster was then not whole until the traffic ended, so **the loss of a zone came after it**.
Two earlier tries showed nothing, since the fleet was starved. The first was called kept, so a record now fails unless half of its reports were answered.

## What it found

**1. A plain phantom car is flagged late. This is open, and new since 0.7.0.** It needs no fault. With 0.25 m of noise and 1 to 3% of sightings dropped, a car that four witnesses deny in the open took 5.6 s, where 0.7.0 took 2.7 s.
So did a cyclist and a motorcycle, and not a truck, a bus or a person. That is two limits, the longest for which the trees may put off a verdict. Since ef6b912b a car takes 4.6 s, and a rider 2.7 to 3.5 s.
The phantom is refuted meanwhile. `test_open_phantom_cars.py` is its expected failure. This kit missed it, since all its phantoms are people. The earlier checker's convoys invent cars, and 18 of 21 of its inventors were late.

**2. `check` could say that frames went back when they had not. This is mended.** A thread that was held up between reading its two clocks put 37 ms too much into the `delay_ms` of 39 reports.

**3. `fleet --ground` wrote no ground. This is mended.**

**4. The manual promised too much.** A hider kept its weight through a cut of 4 s, since three of its four witnesses were in the region beyond. Another went unflagged for a lie that its twin was flagged for, since a handover came just then and its later lies were in a doubtful view.
Nodes of 0.7.0 flag phones as phantom cars, with no fault.

**5. A live fleet does not always send what `simulate` writes.** `record` showed other reports for 2 of 89 vehicles, on a map with the ring added. So `check --reports` on a fleet's log named 27 objects as missing, where `drive` with the same recording lacked none.

**6. A liar has its weight back for half a second** when a wait for missing witnesses runs out, and is then flagged. Its time with weight stays under 3 s.

## The kit's own false alarms

Nine of the records were first called broken. Besides 2, 4 and 5, these were the causes. Each rule was changed by the tester alone.

| alarm | cause | change |
| --- | --- | --- |
| weight on probation | An operator had cleared the vehicle | A clear excuses it |
| flags missing from lists | The reviewer knew the fleet's vehicles only by hash | Their names are published first |
| trust rose in a lie | A flagged vehicle went from probation's 0 back to 0.2 | It may return to what its flag had left |
| a truck changed its id | It was another truck | It must be within 14 m |
| verified by two | A sender of positions and two witnesses are three | Its own word counts |
| a position was missing | A pause made the kit match a scene to the report before | The clocks are read in the other order |
| later than its twin | One was 3.8 s later under 0.7.0's judge, after a kill. That release's own replay was 3.1 s earlier, and it was not traced further | Twins count only after the last rolling restart |

After 4, a twin counts only within one unbroken lie, and not in scenes that a cut has marked. After 5, the city's samples count only real things, so lone sightings are checked only on the ring.
A second such missing ghost, on seed 9013, was put down to 5 without a recording.

## The earlier checker, and the untraced sightings

Eight of its nine scripts pass. The other shows that a liar beside a stopped region is never flagged, which is a known issue. Two of its campaigns had 106 faults, among them power cuts, wrong clocks and full and slow disks.
They named only a vehicle with no witnesses that stayed on probation, and five late liars among noisy, slow and thinned senders. The same world with no fault had 30, which led to 1.

| sighting | on this code |
| --- | --- |
| An inventor took 8 s, with its leader paused while three cars park | **Traced.** It is the wait for witnesses that fell silent together. Live, the liar lost its weight by 2.4 s, and was flagged after 4.1, 6.1 and 9.6 s |
| The pilot loses fresh scenes at its junction | It needs a quiet machine, and was not tried |
| A takeover lowers a belief, or a thinned liar keeps its weight | No belief fell in 7,375 readings. Thinned liars were late, with and without faults |
| Among slow senders a truck changes its id, a lie raises two flags, or colluders' trust rises | No id changed in 476 readings. The other two were not looked for |
| The fault simulator loses a belief or flags an honest car | 380 new seeds passed, of which 100 were sparse |
| An object is 3 m ahead after a restart with a slow clock | One run in 2,000 was beyond reach |
| `drive`'s log lacks seconds, or a crowd with paused fronts has few fresh scenes | Not staged |
| Reports go unanswered after `nodes replace` | No gap of 3 s in two replacements |
| A crowd does not recover, or its rolling upgrade never ends | Twice, 300 vehicles met about ten faults, among them a rolling restart, which ended |
| Rolling restarts cost 2% of fresh scenes | It needs a quiet machine |
| No weight after a choked backhaul, seed 5520232, and no service after a blackout | That seed passes, as did 60 narrow seeds and 60 blackouts of those 380 |

## Once more, on the last code

`python3 -m bench.promises --seed 9020 --jobs 3` ran on 6c1889e7, on a busy machine. Six of its nine campaigns kept every promise. No frame fell, no late scene was fresh, and no flag or decision was lost.
**Three each had one breach.** None is traced, and none has a test yet.

| campaign | breach |
| --- | --- |
| `overlap` | Two of 100 honest vehicles were flagged for phantoms, one of them twice. A replay with no fault flags neither |
| `disks` | A liar that the replay flags at 41.2 s kept its weight for 3.5 witnessed seconds more, between two restarts by a majority. It then went on probation, and was never flagged |
| `gateway` | A liar began to lie during a pause. Its trust rose from 0.7 to 0.8 after 1.3 s, and it was flagged after 2.8 s |
