# A fourth reading of the changed tests

A reader who wrote none of the changes went through each test, referee and script that changed after c4d44fa3, and through 0757a2fc. Nothing was built. One unit test and a few replays were run, and all else is from reading.

No check left CI, no seed left the soak, and no floor or limit moved. Collecting the live tests before and after shows that none was lost, and that none changed between offline, clusters and timed.

## Looser only when the machine stalls

With an empty log of stalls, each of these is what it was. No safe way to tighten them was found: each would bring back a failure by chance.

- **Shares.** A bad record inside a stall's span is left out, and a good one is kept. With half of the time in spans, a service may be bad twice as often as the limit says.
- **Short windows.** Later records replace those left out. So a window that lies wholly in a span is judged on what follows it, as when the flooder of `test_guards.py` has already stopped.
- **"At most half of a recording"** is half of all the time since `drive` began, with the 8 spare seconds and the reading of the log. All 8 nominal seconds of a short test can be excused.
- **Liars.** The clock of 3 s stops in a span. A lie with a second of spans need not end in a catch, though half of the liars must be caught.
- **Gaps and waits.** A gap is counted without its spans, and `eventually` waits up to 3 s longer.
- **Two checks of what a scene says read the stalls.** In the plays through a gateway, an unmarked scene may lack a thing, for up to half of the play. That holds when the machine stalls, and when one step of the test's sender is 5 ms late. In `test_main_job.py`, the hidden truck may have any status, though it must be shown.
- **The watch can't tell who caused a stall.** It shares the nodes' cores and disk. A node whose own syncs or threads held it up for 30 to 50 ms would be excused the harm, and a run that passes doesn't say how much was excused. Only the benchmarks would show that.

At a load of 160 to 240 on 32 cores, spans covered 2 to 89% of each minute that was sampled. On a quiet machine that was not measured.

No check in `promises.py` or `continuity.py` of a wrong answer reads the stalls, and neither does `harborline check`.
A service that is always slow, always marks, weighs nobody or catches nobody still fails, since every recording keeps a part that is judged in full.

## Looser on any machine

- **Faults may end 7 s later** before they outlast the recording. The calm after them is now always 2 s, where it could shrink to 1 s, so healing may take that second more.
- **Each segment's first change of leader after the faults** may mark any segment for 0.45 s, up to a tenth of the calm scenes. The promises allow that for a planned handover and its neighbours, but the check asks neither. A tenth is at least 28 scenes, and up to 18 were seen.
- **A leader that was trusted for 250 ms or less ends no outage,** so a belief may be lost after two outages that are each short. That matches the promise, as it is now worded.
- **A vehicle with no heading.** One scene of three may give its cyclist a wrong heading. The old test read one scene and allowed none. This excuses a real fault of the tracker, which has [since been mended](bugs/a-mover-faces-its-senders-way.md), and the test allows none again.
- **Slow senders after a cut** are owed their walkers for 1.2 s, though a report stands for 1.3 s.
- **The browser's live scene** may come at any time within the page's patience, and `drive` may be ended by a signal.
- **New clusters wait for their preferred leaders,** so live tests meet the first handover under load less often.
- **0757a2fc** gives the whole city 10 s more to recover once any region may doubt, and lets a parcel's sender begin its probation. It is looser than its parent, and was made after two seeds failed. It is no looser than efb2abcf, which excused both for the whole seed. One of the two seeds, a slow sender that lacked its dossier, was never traced.

## As strict or stricter

- Three expected failures are now plain tests with the same assertions: TB1, KJ4 and OH5. The recall's test also demands that nothing is left behind.
- `--old-copies` demands the first flag whenever the keeper's disk has its record.
- `test_object_ids.py` allows 5 m where it allowed 20. Its cyclists now say that they stand, which is true.
- The row's bound of 32 closings is asked of the part that a dossier carries. The row's own bound rose to 1,000 by design, and has a test.
- The test of a fake fog keeps its street and assertion under a narrower name. A new expected failure shows that JA9 was never fixed.
- The rest mend staging: forked workers, the slow link, `status`'s paragraphs and the merged helpers. 0757a2fc's test of a vouch across a cut is stricter.

## Claims that no rule can do better

| case | verdict |
| --- | --- |
| A liar whose row is lost with its dossier | Holds. The stored states are equal, the later reports are the same, and only one twin is flagged. Taking both vehicles' weight is possible, so this is a choice of cost |
| OC3, one lost row of the ledger | Holds. All files are equal, once the test has set both histories' time of publication to one value. It passed 89 runs of 89 |
| OC4 and OE3 | In part. The inputs are equal, but in a model of 0.6.0's tables that the test writes itself. They run none of today's code, so no change to it can fail them |

Each shows that the truth can't be known. Refusing all of the vehicle's pseudonyms in doubt would still be safe, at the cost of honest ones.

## The checker's changes to its own verdicts

[The independent check](the-last-independent-check.md) eased several rules after they had called a record broken. Its planted breaches are still named, but none was added at the edge of a new excuse.

| change | verdict |
| --- | --- |
| A clear ends a probation; a sender of positions lists itself; a truck is the same only within 14 m | Fair |
| Trust may return to what a flag had left | Fair, but wider than its cause: it doesn't ask for a probation |
| A liar's seconds count only with two witnesses in its own scene | Looser than the promise, which excuses only a partition. It holds with no cut too |
| A twin counts only within one unbroken lie, and outside cuts | **It excuses a real breach of promise 2:** a lie that ends while a fault delays its catch is never flagged. The manual now says so, and 6 of 205 liars that a replay flags went unflagged, where 3 went the other way |
| Among slow senders, each fault adds 1.7 s, and the interval counts twice | That is the known issue's figure, and not the promise's half second |
| Twins count only after the last rolling restart; the city's samples only for real things | Looser. One case of each was put aside without being traced |
| Half of the reports must be answered | Stricter |

So "all 561 lies were caught in time" means that none had weight among witnesses for longer than those limits. It doesn't mean that each was flagged.

## The judge's last change

Its three tests are new and deterministic, and no existing test changed. Two choose their cases by the judge's own odds, and fail if none is left. The bar of 1.6 nats was chosen by the validation generator's floor, so that floor again shows nothing of unseen traffic.

- The added wait takes nothing from the live tests' margin: a replay flags all 16 platoon liars after 2.2 to 2.3 s, as before.
- A poor fix now costs less, and a liar sets its own sigma. But a hider that claimed 2.4 or 3.5 m, and kept stepping 5 or 9 m aside, was flagged as soon as before in all seven replays.

## The new code

No lost event, leak or text that runs was found in `events`, `vehicles`, the owner's console or `archive export`. Three small things are left:

- One event that a webhook always refuses holds up all later ones, and nothing skips it.
- The relay's state keeps a line for each vehicle that left while it had no weight, for ever.
- An erasure removes the waiting events about that vehicle. It doesn't reach a waiting decision on another vehicle whose reason names it.

**A wrong guess.** The reader reported that an empty `--owner` gives the whole console, from reading `Api` alone. Every command refuses an empty value before that, and a test now says so.

## Tests that chance could fail

The new live tests wait for conditions. `test_events_arrive...` expects the first event's id from all three relays. That fails if the first relay's list of flags is over 3 s late, since a loss of weight then comes first, and its id depends on the time.
