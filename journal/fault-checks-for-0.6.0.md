# The fault checks for 0.6.0

Nobody had run the long checks on this code. They found one way to lose a dossier, which is mended, and several rarer faults, which are not.
Everything ran on a shared 32-core EPYC at a load of 10 to 65, on 11387f89 or shortly after it. Each figure is of one run.

## New seeds of the fault simulator

**`--zones` ignored `--narrow`, and said nothing.** So no seed had ever lost a zone on a thin backhaul. They now combine, with the limits of both.
The seeds ran from 70,000,000 on, in batches of 250. Three in seven of the zones' batches added `--strain`, `--costly`, or `--crowd 2` with four zones.

| story | seeds | failed |
| --- | --- | --- |
| a lost zone | 162,250 | 17 |
| a narrow backhaul | 26,000 | 1 |
| both at once | 19,750 | **1,140** |

### A dossier that nobody can read (mended)

`--zones 3 --costly --seed 70109900` committed a flagged liar's dossier with a run of -1.1 s, and the reader refuses a negative length.
After an outage, a phantom's pair that is adrift may take a sighting from seconds before its pause. The pause then came out negative, and `carry` added it to the run.
A look's span is now never below zero. Refusing such a sighting would have changed which runs go on, and a lenient reader would hide real damage.
`AnOldSighting` in `tests/trust` failed without the fix.

### What is open

The seeds replay on 11387f89.

| seeds | example | what is known |
| --- | --- | --- |
| 1 | `--zones 3 --strain --seed 70153124` | **Promise 3.** A cut of 608 ms heals, and the old leader takes its region back. 264 ms later an unmarked scene lacks an object that was answered 22 ms after that takeover. My guess is that the deposed leader answered it, and that the marks count from the takeover instead of from its last answer |
| 4 | `--zones 3 --seed 70010279` | A truck's belief is back at the prior after a takeover. In this seed it had gone unseen for a track's lifetime of 1.3 s just before the handover, so it most likely expired under the old leader. The other three are not traced |
| 3 | `--zones 3 --seed 70056816` | A scene is not degraded 250 to 266 ms after a commit, though a quorum confirmed its leader within 30 ms. Not traced |
| 8 | `--zones 4 --crowd 2 --seed 70009475` | Six lose two or three scenes in 2,000, one has a gap over 500 ms, and one was checked in the middle of a handover. In the two that I read, crowds pass regions from node to node |
| 1 | `--narrow --seed 70132573` | 92% are fresh 5 s after the fault. Not traced |

### A zone that returns swamps a thin backhaul (open)

Of those 1,140, 1,062 leave a vehicle over 500 ms with no fresh scene, and 76 miss the share of fresh scenes. One did not restore the spread, and one lost a belief.
A run ends at its first failure, so the gaps' lengths are not known.

I guessed that whole copies filled the link. It is doubts: they rise from none to 130 to 170 in 100 ms, and the traffic triples. A restarted replica tells every member that it has no leader,
and each calm follower then probes its leader every 10 ms. These changes to `Replica::on_doubt` were tried on seeds 0 to 299:

| a follower does not suspect its leader for | failed |
| --- | --- |
| as it is | 18 |
| the first doubt of a member that has not recovered | 7 |
| any doubt of such a member | 8, of which one was the unreadable dossier |
| the second row, and the first doubt of one that has backed off | 6 |
| that, and the first doubt of one with an older promise | 7 |

None is kept, since there was no time to try it on real nodes. The second row is the one to take. It is `if (sender.recovery != Recovery::kRecovered && is_news) return;` before `suspect_leader`.
The last row's failures all follow a pause or a cut, after which members are recovered but stale.

### Coded rounds

The simulator's rounds were too small to be coded. `--coded` lowers that limit, and each disk checks that a coded round decodes to the state that was written. 100 seeds stored 84,260 such rounds, and all did.

## The register's model

`-DFIRST=7 -DRESTARTS=3 -DEPOCHS=2` lost a commit, and **the model was wrong.** A node with an old disk won an election, and the model at once counted that disk as good.
The node restarted before it had written anything, and a second disk was then blanked. So both copies were destroyed with no catching up between, which is two bad disks at once.
A disk now stays bad until its recovered node syncs. That run holds in 3,227,067 states, and every safeguard still has its counterexample.

Z14 stays. Its entry has Spin's counterexample, and shows that three disks can't tell the safe case from the unsafe one. Six members would mend it safely, and were refused for their writes.

## Repeated blackouts

A phantom had gone free in 4 of 6 runs. I took that to be the convoy of `test_repeated_power_cuts_keep_no_liar_free`, and could not repeat it.
In 18 runs, with lives of 1 s and up to 1.2 s more between them, both liars were flagged every time. In the 12 that were timed, the phantom took 2.3 to 5.2 s, and longer with longer outages.
The convoy drives out of the phantom's sight, so slow restarts on a busy machine could explain it. That is not shown. The test still demands only the hider's flag.

## On real nodes

```sh
scripts/bench --set traffic.connected=1200 --set traffic.unconnected=800 --set hot_spot.connected=150 \
  --nodes 12 --zones 3 --duration 60 --zone-at 6 --zone-for 45 --seed 7101    # or with --zone-pauses
pytest -s tests/live/test_backhaul.py tests/live/test_zone_loss.py
HARBORLINE_SLOW=1 pytest -s tests/live/test_shadows.py -k 'district or crash'
```

| fault | result | its small form in CI |
| --- | --- | --- |
| the backhaul is out for 2 s, with 1.5 times the usual bandwidth | 99.9 to 100% fresh from 1 s after its return | `test_backhaul.py` |
| one zone of three is killed | longest gap 249 ms, 2 of 629,816 not fresh, whole again in 34 s | `test_zone_loss.py` |
| or paused | 362 ms, 99.98% fresh, whole in 35 s | |
| a zone of ten is paused, or one of three is cut off, with a few platoons | 215 and 164 ms | `test_zone_loss.py` |
| one node of 20 crashes | 23% marked in the first second, and none after | `test_shadows.py` |
| round trips of 60 ms, on 12 nodes | 1.8% marked | `test_shadows.py` |
| 700 and 2,800 vehicles on one core, which other work shared | 2,901 and 2,863 fresh scenes a second, **gaps of 10.8 and 3.3 s**, and 9 of 12 and 10 of 10 liars caught | the `Overload` unit tests, and `test_guards.py` |
| 500,000 departed vehicles | no figure | `test_store.py`, which checks memory only at full size |

With no fault, 40 of 43 liars were caught in 3 s, and as many with the zone killed or paused. The slowest hider took 8.7, 8.1 and 10.2 s, so the pause cost 1.5 s where 1 is allowed.

A first round of these runs met a full disk. Its paused zone was 86% fresh with a gap of 11 s, and most of the others could not start. The overload's figures are from that round, and were not taken again.
Nor were the outage of 30 s and the departed vehicles.

**Bologna** (`bench/bologna`, with one of the six nodes killed for good after 20 s) had 667 vehicles. All 574,116 reports were answered fresh, with a longest gap of 204 ms, and promises 1 to 4 held.
None of 622 honest vehicles was accused. It caught 7 of 7 hiders, 15 of 15 moved cars and **9 of 13 phantoms** in time, as `replay` does with no fault, so `check` calls promise 5 broken.
`calibrate` had warned that the real detector's make catches few phantom people.

## Departed vehicles (Z16, open)

10,000 vehicles that enrol, report and leave cost a node 3.5 to 3.7 KB each. By jemalloc's counts and a heap profile:

| | MB |
| --- | --- |
| senders' keys and replay windows, which go after five minutes | 7.8 |
| enrolments in the cluster file, which stay | 6.0 |
| SQLite's cache and the lane's other state | 5 |
| free pages that the node keeps ready | about 14 |

So enrolments are a sixth of it, and removing them all would not reach 2 KB. Forgetting senders sooner admits older replays, and keeping fewer pages slows a takeover. Neither was tried.
Under 200 bytes needs the enrolments out of the decoded cluster file.

## The scripts of older bugs

Of 123 runs, 114 pass. Z14, Z16 and G19 show, as was known. E1, E3 and H2 need a cut-off node to go on answering, which ended with the stand-ins. E5 grows a cluster of one node, which is now refused.
H1 and H4 name the old store's files, and pass with the new names.
