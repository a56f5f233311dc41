# What 0.8.0 promises, beside 0.7.0

A reader who wrote none of the code compared the manual and the changelog at 698f2e29 with those of 0.7.0 (c7815409). Only `--help` was run, so this says what the pages claim, and not what the program does. Pages are in `docs/`, but for the README and the changelog.

## Less than 0.7.0 promised

### Records and service, worst first

1. **One old disk can now cost a published flag, for a time.** A power cut lost nothing that a scene had shown, and a region waited for four of five members. Three may now restart it, and can lack a flag "from the last moment" until another returns. Its vehicles are on probation, which 5 s of agreement end. The page files this under cases that take more than one old disk (known-issues.md, architecture.md).
2. **A vehicle whose record may be lost no longer waits for an operator.** It has weight again after 5 s of witnessed agreement. If its row is lost too, a liar in short bursts can regain its weight, and a liar's trust can rise while its witnesses are on probation (architecture.md, known-issues.md).
3. **Fewer losses are told.** The alarm was raised if any node or an administrator's tool knew of the lost commits, and now only if a node did. Flags come back from a directory, but evidence and falls of trust do not. `flags list` no longer exits with 1 after a loss, `backup` no longer refuses one, and `restore` no longer promises to name the lost interval (runbook.md, console.md, backup.md).
4. **Promise 2 has a new exception for ordinary faults.** A lie that ends while a fault delays its catch may never be flagged, "so its liar keeps a trust that it would have lost". That was a known issue about flags, and is now a breach of the promise (promises.md).
5. **Promise 5 no longer counts time in a partition.** A lie that began in one cost its weight in the usual time, and was flagged once it healed. Now a liar keeps its weight while most of its witnesses are cut off, and can have it back for half a second as a wait ends (promises.md, known-issues.md).
6. **Phantoms are caught later, or not at all.** With sensors that err a little, a phantom car takes 4.6 to 5.6 s and a rider up to 3.5 s, where both took 2.7 s. No phantom person is caught in 3 s with research-grade sensors or KITTI's errors. A liar whose clock jumps is late (known-issues.md, detection.md).
7. **The wait for witnesses has no end.** A silent vehicle counted as missing for at most 10 s. Now two that fall silent together, or a stopped region, put off a flag until witnesses are heard. A hider with an uneven rate or unnumbered parts has no weight, and is never flagged (trust-method.md, changelog).
8. **Old libraries are not served.** Nodes answered every release's library, and an upgrade needed no change to vehicles. Those before 0.6.0 now get no answer (client.md, upgrading.md).
9. **An upgrade with no break starts only from 0.7.0,** where it started from 0.6.0. The steps for going back to 0.5.0 or earlier are gone. Between the restart and `upgrade`, a `vouch` needs the old package on the nodes (upgrading.md).
10. **It is slower.** The port's fresh scenes fall from 93% to 63 to 81%, and its truncated ones rise from 25% to over 99%, in runs of different lengths. A node of 120 writes 19 GB a day, not 10. One core gives 1,400 vehicles 8,000 fresh scenes a second, not 10,100. A killed leader's gap is up to 231 ms, not 145 (figures.md).
11. **A make is admitted on less.** It had to catch 99% of planted trucks and phantoms in time, and now a third. `passed` no longer means that promise 5 holds (calibration.md).
12. **Promise 3 has a new exception.** A takeover can drop from unmarked scenes what only a new, slow sender lists. Each takeover also leaves objects unverified for about 0.2 s (promises.md, known-issues.md).
13. **There are new ways to have no weight.** After a power cut, a region of a cluster of six or more gives none until most of the panel is up. A restore puts every vehicle on probation, which never ends with no witnesses or within 250 m of a stopped region. A decision can be carried out and not confirmed (architecture.md, backup.md, known-issues.md).
14. **Promise 5 gives a thinned sender twice its interval on top.** Only `check` did so before (promises.md).
15. A mixed fleet's phantom people caught in time fall from 82% to 78%, and its moved cars from 80% to 76%, on other seeds. On one generator only 33% of its hidden trucks are (detection.md).
16. A vehicle's row stays for good on every node, in backups and in administrators' directories, even after `erase`. An erasure that reaches a restored cluster late needs another `erase`, where nodes were to do most of it themselves (privacy.md).
17. A very old copy of a row can hold or reopen a closed flag. A flag that has only a row leaves `flags list` once it is cleared (known-issues.md).
18. Live tests now excuse lateness, marks and in a few cases a missing object, if the machine stalled (laboratory.md). The index of open bugs says "no test" of 67 in 165, where the README said it of 19 in 155.
19. Some inputs are now refused: Orange's JSON before 2.1, a map with another `crs`, and a `bind` that brings an expiry forward. C++ programs must be rebuilt, and the gateway's files need a new owner (changelog).

### Statements that are gone

The program may still keep these. No page says so.

- promises.md: what only one vehicle, two vehicles or one group reports is never verified, which must now be inferred. A scene is marked if its vehicle lists an object over 1 km from every road. A successor commits a crashed leader's draft, which only the changelog still names.
- architecture.md: no box shrinks on one vehicle's word. An object that aligning moves is also shown where the report put it. A second party gets an object of its own, and a thing that stands is no verified road user on one word. An unreadable disk counts for no quorum. Replicas back off from elections. A slow member delays a move by at most 5 s. A time that only gateways confirm is not passed on.
- trust-method.md: how long a dispute stays open, and that trust does not rise during a run in the first tier. A few that move a vehicle together are caught. A sensor that never slips is caught for one false report a second. Nobody need list a barrier.
- backup.md: the file is read back and checked. A later file of the old cluster undoes no key, enrolment, role or erasure. Drained nodes stay drained.
- runbook.md: `replace` and `revoke` refuse a change that would stop a region. New roads need every region served. `prove` changes nothing if it fails. No page names `--hold-all-flags`, which still exists.
- standard-messages.md: a gateway loses no message as it takes up new files. The other gateway takes over if it hears more vehicles. A list that may lack a part denies no object.
- console.md: `archive show` refuses a time that spans a change of the road. An archive's time is whole only if leaders' counts prove it.
- protocol.md: the gateway's half of the protocol, and the bound on notices. upgrading.md: `nodes restart` restarts nodes together only if they share no region.
- laboratory.md: the names of `check`'s breaches, and that a known issue's test may fail only at its verdict.
- Calibrated models, a lossy radio, the gateway, rolling upgrades and backups have no figures for this release (detection.md, figures.md).

## More than 0.7.0 promised

### Records

- Every node, backup and administrator's directory keeps each vehicle's flags as a row. A flag survives while any copy does. A hold or a confirmation beats a clear that did not see it (architecture.md).
- A flag is `spread` once two nodes in each zone have its row, which should take under a second. It is `closed` if only a row tells of its end (console.md).
- A dossier that may be old has a trust of 0 and held flags until 5 s of witnessed agreement, and a cap for a minute or two more. A vehicle that `enrol` listed since the loss is spared (architecture.md, changelog).
- A returning member hands back its flags, evidence, signed messages, decisions and audit (architecture.md, changelog).
- One `vouch` is always enough, and is stored on most of the panel before the region serves. With six or more nodes, no older copy then leads (architecture.md, changelog).
- A restart by a majority never lacks a confirmed decision or a change of members. Any holder takes a decision while another region is stuck (architecture.md, changelog).
- After a restore, flags since the backup come back from administrators' directories (backup.md).
- A leader's crash over far links loses under 150 ms of evidence (changelog).
- Signed messages are fetched from the second tier on, and after a revocation. With no flag they are dropped within 6 s, unread (changelog, privacy.md).
- `withdraw` ends single pseudonyms whatever any ledger or gateway knows, and the vehicle's others go on (standard-messages.md).
- An erased name leaves the console, `vehicles.jsonl` and, in format 6, the nodes' cluster files with no `publish` (privacy.md, changelog).
- Every output but a log or a recording is replaced in one synced step, through a symbolic link (file-formats.md).

### Service

- With most of the panel up, three of five members or two of three restart a region after 2 s, so a city returns with one zone of three off. One absent node never withholds weight (architecture.md, changelog).
- A leader behind a slow line gives way after 3 s, and returns 25 s after it is mended. Two leaders go through a member if their link is broken or takes over 100 ms (architecture.md).
- A depot with one wrong clock moves no node whose peers bear it out, and keeps nobody else out (architecture.md).
- An overload ends with its cause. A node that starts on a failing disk stays up, as `out` (changelog).
- `status --wait` and `/health` count a region as served only while its vehicles get fresh scenes (monitoring.md).

### Scenes and trust

- On request, a scene says which 2 m cells two independent witnesses see to be clear. Nothing is clear under an unrefuted object, on two levels, or in a stale, degraded or truncated scene. It costs a client at most 150 bytes (architecture.md, client.md).
- A sender can give its own class. CAMs, VAMs, BSMs and PSMs are objects and no witnesses. A sender within three of its sigmas is not refuted or flagged for its place (client.md, standard-messages.md, changelog).
- `existence` grows with independent witnesses. A divided group bears out only what all its members say (changelog).
- A miss counts towards a flag only if its list is shown to be whole, so lost reports cost at most weight (trust-method.md).
- Each vehicle with no weight has a `cause`, in the log, the feed and the archive. A flag's evidence names its `factors` (file-formats.md, glossary.md, console.md).
- The learned ratio does not read a sighting's confidence, and never falls as a run grows. It puts off the plain rule by at most two limits for a phantom, and four for a truck. A fifth of a make can't teach its long errors (trust-method.md, changelog).
- One make has 1.3% accused, and a mixed fleet 2.2%, where they had 2.0% and 4.3% or more. Half of KITTI's hidden trucks are caught in 3 s (detection.md).
- Nobody is accused for a sensor at either end of its vehicle, for haze at a boundary, for another end of a truck, for reporting seldom beside a platoon, or for witnesses' radios failing around a takeover (changelog).
- Scenes are marked after a restore, a `vouch` or a restart by a majority until slow senders have listed everything. A message that a gateway drops unread marks the roads within its sender's reach (changelog).

### Tools

- `vehicles` and the console list those with no weight or a likely fault. `console --owner` shows one group's and nothing else (console.md).
- `events` sends flags, decisions, losses of weight and alarms to a webhook or a broker, at least once. There are also `flags list --follow`, `/openapi.yaml`, and `archive export`, which names no vehicle (console.md).
- `authority.key` and a `cluster` file make an operator. `revoke --node` and `nodes replace` name the vehicles that they strand. A make's alarm outlasts restarts (deploying.md, changelog).
- `diagnose` finds wrong sizes, and frozen or dead sensors. `prove` keeps its sample (calibration.md, changelog).
- `check` fails a log in which honest vehicles have no weight for a fifth of the time. `drive` carries a gateway's fields (laboratory.md, file-formats.md).
- Inputs may be gzipped. All that a map's import leaves out or guesses is named, as are ignored columns (file-formats.md, changelog).
- The gateway has its own user, and gives up a hung broker in about 3 s. The tutorial runs as written (standard-messages.md, changelog, tutorial.md).

## What looks half built

Every command, option, path and test that the manual names was found, and the source has no stub. These fall short of their pages:

1. **Nobody has seen `prove` pass a make,** so the runbook's way to admit a fleet has never been followed to its end. The changelog says that `admit` needs no `--force`. A sound make was asked for 26 more hours after 25.6 ([the runs](bugs/prove-on-simulated-makes.md)).
2. **CI never runs the one test of that.** `test_a_sound_make_is_admitted_with_a_model_of_its_own` needs `HARBORLINE_SLOW`, and has lost its mark of an expected failure. The "not yet shown" that was last seen would fail it.
3. **Calibration has not been measured with the learned judge** (detection.md). A make's fitted trees and bars feed a ratio that was trained on the built-in ones.
4. **The shipped judge can't be trained again.** Its bars were adjusted afterwards, so `bench/judge/run` gives other ones (laboratory.md).
5. **The panel adds little on four or five nodes.** Neither a `vouch` nor weight waits for it there, and most of it is as many nodes as a restart needed anyway (architecture.md).
6. **Senders of only a position are shown, but hardly judged.** Half of such lying cars and nine in ten phones are never flagged. A VAM's cluster is not shown (known-issues.md).
7. **`events` can stop for good.** One event that a webhook always refuses holds up all later ones, and its state file grows (known-issues.md).
8. **Handing back does not resume.** If a returning node restarts midway, the rest stays in `superseded-TIME`, and no command merges it (known-issues.md).
9. **Clear ground misses its aim,** which is 80% of well-seen ground. It gives 35% in a yard. The protocol page leaves its code to the source, so the page is no longer enough for a whole client (detection.md, protocol.md).
10. **A make's alarm does not always outlast a restart,** though the changelog says so with no exception (known-issues.md).
