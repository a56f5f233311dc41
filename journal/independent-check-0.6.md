# An independent check of 0.6.0

Somebody who wrote none of the code recorded what clients sent and got while nodes failed, and judged the record with a program that shares no code with the product. That program is not in the project.
Its recorder does use the client library, the operators' feed and `convert`.

**The record of the final code, 563bfa46, breaks none of promises 1 to 4. It breaks promise 5, for 18 of 880 liars, and on a starved machine both runs with a crowd failed to recover in time.** See [the repeat](#the-repeat-on-the-final-code).
Promise 3 has an open breach that this rig's near-perfect sensors don't provoke ([OM2](bugs/OM1-reported-objects-missing-in-a-mixed-fleet.md#what-else-those-runs-showed)).

The first check was of f7270deb. It found 26 such liars, and led to a unit test that broke promise 2 ([IC1](bugs/IC1-repeated-outages-end-a-thinned-phantoms-run.md)), and now passes.

## The promises

| source | held against the record |
| --- | --- |
| promise 1 | A vehicle's frames rise, and stay under 2^53. One number names one scene. A deposed leader's scenes are degraded within 250 ms |
| promise 2 | One version has one trust. No version falls, or is used a second after it was replaced. No weight 300 ms after a flag. No trust rises in a steady lie. No flag, hold, decision or dossier is lost, whatever one disk does. Beliefs and ids are inherited |
| promise 3 | Nothing is decided by one vehicle, two, or one group, or in a degraded scene. An answered report's object is in every unmarked scene that covers it. No phantom is verified, and no real object refuted |
| promise 4 | No scene is fresh after 150 ms, or misdated |
| promise 5 | No honest vehicle is flagged or down-weighted. A liar keeps its weight for at most 3 s, plus 0.5 s for each fault or 1 s for a wrong clock, and never over 3.8 s. Time counts while it and a witness have weight |
| standard messages | Published frames rise. None is degraded, has a field for vehicles, or passes for fresh for over 150 ms. Unbound senders verify nothing, and their objects are shown |
| upgrading | All of the above, through a rolling upgrade in which half the nodes go back once, and through one from 0.5.0 with a blank disk and the old library |
| backup | A restore loses only what came after its backup began. Frames go on rising, and open flags are held |
| erasure, archive | An erased vehicle is neither served nor listed. The archive has each answered report as it was sent, or names a hole |
| recovery | Five seconds after the faults end, all are served and judged, and no alarm is left |

## Method

The rig is that of [the last check](independent-check-of-the-gateway-and-store.md): six or nine nodes in three zones, two gateways and a broker, each in its own network namespace. Six convoys carry liars, each of which hides a truck or invents a car for 6 s.
That is 450 reports a second. A new crowd of 300, each listing up to about 50 others, adds 3,000. Two threads draw kills, pauses, cuts, power cuts, wrong clocks and bad disks, for nodes, zones, gateways and the broker. An operator decides a flag every second.

Earlier checks had relaxed the rules after seeing results. These were tightened before the last two sets of runs:

- Every liar was allowed 3.8 s, even with no fault.
- A scene's age was the library's own word. A fresh one must now also follow a report within 150 ms by the recorder's clock.
- Cropped scenes were left out of "one number, one scene". Their times and marks are now compared.
- A decision could be on any of its vehicle's flags, and a flag was matched by a prefix of its id.
- Any decision in a restore's lost interval excused the loss of an older flag.
- Only the convoys' witnesses were sure to count as honest. Now the crowd, the visitors and a liar before its lie do too.
- A fault on a disk counted even if it was skipped.

**Planted breaches.** A clean record was doctored in 51 ways, and the checker named each. On a live cluster, every disk was put back by 15 s, and it named lost flags, lost decisions and reused frame numbers.

## The runs of f7270deb

All eight ran at once, one time each, with the rules and seeds fixed beforehand. The load average was about 17 on 32 cores.

| run | seconds | reports | faults | lies caught in 3 s by the clock, later, never | liars over the limit |
| --- | --- | --- | --- | --- | --- |
| no faults | 50 | 21,353 | 0 | 34, 0, 0 | 0 |
| all faults, nine nodes | 180 | 81,088 | 77 | 131, 7, 0 | 0 |
| the crowd | 130 | 447,462 | 52 | 94, 4, 0 | 0 |
| the crowd and a rolling upgrade, one fault at a time | 130 | 447,280 | 39 | 91, 7, 0 | 0 |
| two restores | 180 | 81,088 | 95 | 117, 21, 0 | 0 |
| from 0.5.0, with no gateway or zones | 130 | 57,983 | 42 | 86, 10, 2 | **2** |
| thinned senders and a radio that loses 3% | 180 | 81,088 | 96 | 118, 19, 1 | **3** |
| only zones and disks, often two zones at once | 180 | 81,088 | 98 | 57, 38, 43 | **21** |
| all | | 1,298,430 | 499 | 728, 106, 46 | **26** |

Vehicles read 1,116,344 scenes, and the broker gave 212,477. There were 847 flags and 670 decisions. The faults include some operators' commands, such as drains and new maps.

## Breaches

1. **Overlapping faults delay or free liars, even with whole lists.** The 26 kept their weight for 3.9 to 5.8 s, and 17 ended their lie unflagged. Each met at least three faults, one of them on a zone's nodes.
   Some began in a partition, which the promise excepts, but others met only kills, pauses and bad disks. The wait for missing witnesses (YC2) would explain it. It was not traced, and has no test of its own.
   The checker's clock also runs with one witness, where the promise asks for two, so it may overcount. The other 29 that were never caught had weight and a witness for too short a time.
2. **Repeated outages raise a thinned liar's trust** (IC1), from 0.5 to 0.7. No live record showed the rise. `RepeatedOutages` has two tests of it, which failed then.

## Earlier runs

| commit | runs | reports | faults | findings |
| --- | --- | --- | --- | --- |
| f40a0bfb | 10 | 720,540 | 302 | 10 liars over the limit, all in runs with thinned senders. Also the three below |
| 58568959 | the same eight | 1,298,559 | 508 | 19 liars over the limit: 3 with restores, 2 from 0.5.0, 3 thinned and 11 with zones. Also the last below |

- One unmarked scene lacked a cyclist that was reported once, 240 ms before. Earlier scenes had shown it, and it went after 160 ms, once its sender's next report lacked it. That keeps the promise's words. The rule was not relaxed, and did not fire again.
- The archive lacked everything after an upgrade. The rig had not restarted it, as the steps say to.
- All the crowd's reports seemed wrongly decoded, because the rig gave the checker no originals. Moving the crowd out of the archive's export was tried, and did not work. Later runs compare those of every tenth vehicle, and all agree.

The eight were repeated because product code landed after 58568959.

## Not checked

Signatures, certificates, TLS, Orange's JSON and CPMs going out. `vouch`, `rekey`, `nodes replace` and going back to 0.5.0. Overload, the pilot's scale and separate machines. Real sensors' errors, so nothing here bears on the 2%.
Colluders and altered objects. Trust was not compared with a run of the same reports and no fault. The rolling upgrade is to this code with a later format.

## The second reading of changed tests

| test | verdict |
| --- | --- |
| all changes from 11387f89 to f7270deb | As strict. They add tests, rename or change comments. MF1's test must now pass, and a make needs more driving to pass. bench/evaluate/floors.py is unchanged |
| the two of going back | **Narrower, and can't be restored:** old nodes don't answer the new library. They follow the documented steps. The first still fails if the epochs are not raised |
| `GuestsGoBeforeTheLanesOwnRegions` | **Its rule is gone.** Its scenario is back, as `ALaneThatAGuestFillsPassesItOnAndKeepsItsOwnRegion`, where the guest now goes because it costs more |
| `AFullCellIsSentFewSpares` | It was looser. The first limit of 0.05 is restored, and the client gives at most 0.014 |
| test_monitoring | It was looser. Restored: a node's metric must be on the node's page |
| balancer_test | Stricter, but for the wait before a region is taken back, which could be 10 to 13 intervals. A new test demands exactly 10 |
| test_new_fleet | As strict for the old rows. It took any number of `recording` rows, and now demands one |
| visibility_test | As strict: the same assertions, with one more argument |

## The repeat on the final code

Another reader, who also wrote none of the code, repeated the eight runs on 563bfa46, at once and one time each. The five promises' words had not changed, and no rule did. Seeds 9101 to 9108 were fixed beforehand.
The earlier commands had not been kept, so they were rebuilt from the table above. Two short runs with no drawn faults tried the rig first.

**Builds and other tests shared the machine, and the load average reached 153 on 32 cores,** where it had been 17. So the two tables are no fair comparison.

| run | seconds | reports | faults | lies caught in 3 s by the clock, later, never | liars over the limit | recovered |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 50 | 21,353 | 0 | 34, 0, 0 | 0 | yes |
| all faults, nine nodes | 180 | 81,088 | 80 | 121, 17, 0 | 0 | yes |
| the crowd | 130 | 411,505 | 44 | 46, 11, 41 | 0 | **no** |
| the crowd and a rolling upgrade | 130 | 398,426 | 38 | 39, 19, 40 | **3** | **no** |
| two restores | 180 | 81,088 | 73 | 98, 34, 6 | **2** | yes |
| from 0.5.0 | 130 | 57,983 | 35 | 94, 4, 0 | 0 | yes |
| thinned senders and a radio that loses 3% | 180 | 81,088 | 69 | 110, 25, 3 | **1** | yes |
| only zones and disks | 180 | 81,088 | 85 | 74, 27, 37 | **12** | yes |
| all | | 1,213,619 | 424 | 616, 137, 127 | **18** | |

Vehicles read 645,477 scenes, and the broker gave 197,669. There were 766 flags and 462 decisions. No honest vehicle was flagged or down-weighted.

1. **Overlapping faults still delay or free liars.** The 18 kept their weight for 3.9 to 5.9 s, and 16 ended their lie unflagged. All 18 are also over the limit by a clock that asks for two witnesses, so the guess that the checker overcounts was wrong here.
   Only three met a cut, which the promise may except. The other 111 that were never caught had weight and a witness for too short a time.
2. **Neither crowd was served well five seconds after the faults.** Nearly every vehicle went over 0.7 s with no fresh, undegraded scene, and some over 3.5 s. The crowds had weight for under 70% of that time, the broker's scenes had gaps, and 29 returning visitors had no weight.
   The rolling upgrade never finished: `nodes restart` kept refusing, since the cluster was not whole, and its last restarts ended only 10 s before the run did.

Three more runs, together, asked whether the second finding is a regression. They don't replace the two that failed. The load average was about 97.

| run | code | reports | faults | lies caught in 3 s, later, never | breaches |
| --- | --- | --- | --- | --- | --- |
| the crowd, with the same seed | before the last fixes, 9b969739 | 446,100 | 38 | 89, 9, 0 | none |
| the same | 563bfa46 | 446,807 | 38 | 92, 6, 0 | none |
| the rolling upgrade with no crowd, which finished | 563bfa46 | 57,983 | 38 | 98, 0, 0 | none |

So starvation is the likely cause, but the older code was not run at the higher load. **No rolling upgrade of the final code has finished under a crowd in this check.**

**Also not checked.** The manual has four new promises, which have only their authors' tests: nodes refuse a withdrawn pseudonym's vehicle from a gateway with old bindings, a flag keeps signed messages,
nodes finish an erasure that they learn of late, and a thinned sender has no weight while gaps may explain its misses. Of the last, the record shows only that nobody was framed. The planted breaches were not repeated, as that run timed out.

### The second reading of changes since 9b969739

| test or check | verdict |
| --- | --- |
| test_sleeping_leader | As strict. It drops only scenes from before the cut. The cause of its one failure is inferred (SL1) |
| `Referee::check_belief` | The old check was wrong. The first new one was too loose, since a track lasts 2.55 s in an outage. It now excuses a belief only if its leader also committed a state without the track |
| the checker's allowance for a first report | **Looser,** by up to 1 s for one report of each vehicle, if its second comes over 150 ms later. All later reports had that already, and a test keeps the breach for fast senders. So the fall from 94 breaches to 35 is no gain of the product's |
| GW3's, now in test_identity | Stricter. It reads the scenes, and has a control |
| test_gateway_clock | Stricter, since it demands scenes with true deadlines. The fast gateway now has 30 s for that, where it had 5 s to complain |
| GW2's, KS4's and two of IC1's | The same assertions, which must now pass |
| `AGuestRegionMovesOnlyToGoHome` | As strict, but it demands another order: the home is still first, and the guest's lane is now second |
| `TruthCheck`, `BusyNode`, the balancer's `Lanes`, visibility_test, test_open_doubts, bench/live.py | As strict |
| floors and the instruction gate | Unchanged |

### The tabled check of signatures

Reading `tabled_key.cpp` and `residue.h` found no way to accept what OpenSSL refuses. The two also agreed on 3,444 constructed cases on both curves, with no undefined behaviour.
Those had r or s zero or out of range, sums at infinity, sums that meet themselves or their opposites, an x over the order, and extreme limbs.

**Its own tests had not shown that.** They noticed a missing check for infinity or for doubling, but passed with any of four other steps removed: the range of r, that of s, trying r plus the order, and keeping that under the prime.
`AgreesWithOpenSslWhereNumbersWrapRound` now has eight of the cases, and fails without any one of the four.
