# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry is as it was written, so
[the manual](../README.md#the-manual) is the guide to today's product. Within a subject, later entries build on earlier ones.

[bugs/](bugs) has an entry for each bug, under its id, and [an index of the open ones](bugs/README.md).

## Fusion

- [What we take from the literature](01-sources.md)
- [A tracker that one vehicle can't move](a-tracker-of-sums.md)
- [Twin tracks and crowds](twin-tracks.md)
- [What `verified` and `refuted` take, and how the checker knows](what-verified-means.md)
- [When a scene may call itself whole](when-a-scene-is-whole.md). **Partly overturned** by [One roll of the witnesses that are not heard](one-roll-of-witnesses.md)
- [When to cut frames, and from what](when-to-cut-frames.md)
- [Inheriting beliefs without the time of day](inheriting-beliefs.md)
- [A twin takes an inherited belief](a-twin-takes-an-inherited-belief.md). **Partly overturned** by [TB1](bugs/TB1-beliefs-fall-after-a-takeover-in-a-crowd.md)
- [Bodies are matched by the ground that they cover (Q10, Q11, Q12)](bodies-by-their-ground.md)
- [Saying which fields are borne out](fields-that-are-borne-out.md)
- [When places belie a velocity, and when they can't](velocities-and-places.md)
- [One search for a shift and a turn (Q6, PJ1, PJ2, KV7, NJ5)](one-search-for-a-shift.md)
- [One source for each sender](one-source-for-each-sender.md)
- [One roll of the witnesses that are not heard](one-roll-of-witnesses.md)
- [A slow clock in a convoy leaves unverified copies](slow-clock-copies.md)
- [The map: a tangent plane, a grid and rasters](map-and-areas.md)
- [Bridges and tunnels on a flat map](levels-on-a-flat-map.md). **Partly overturned** by [An object is on the level of those who list it](an-object-is-on-its-listers-level.md)
- [An object is on the level of those who list it](an-object-is-on-its-listers-level.md)
- [Which rules of the tracker and of fusion are still needed](which-rules-of-fusion-are-needed.md)
- [What the engine's lines are spent on](what-the-engines-lines-are-spent-on.md)
- [Intake and witnesses, by steps that keep every log](stages-by-identical-logs.md)
- [Existence grows with witnesses](existence-by-witnesses.md)
- [A sender's own class, and its own sigma](a-senders-own-body.md)
- [A takeover after every round](a-takeover-after-every-round.md)
- [Only a whole list convicts](only-a-whole-list-convicts.md)
- [Doubt ends by evidence](doubt-ends-by-evidence.md)
- [A guess is kept as a range](a-guess-is-a-range.md)
- [A sighting with two readings](a-sighting-with-two-readings.md)
- [Streets that send the same](streets-that-send-the-same.md)
- [Clear and unseen ground](clear-ground.md)

## Judging

- [Do the two tiers earn their place?](two-tiers-ablation.md)
- [What counts as evidence](what-counts-as-evidence.md). **Partly overturned** by [One judge, with fitted evidence](one-judge-with-fitted-evidence.md)
- [When a miss can be blamed](kinds-of-sight.md). **Overturned** by [Ladders of views](ladders-of-views.md)
- [Ladders of views](ladders-of-views.md). **Overturned** by [One judge, with fitted evidence](one-judge-with-fitted-evidence.md)
- [Length and sureness](length-and-sureness.md). **Overturned** by [One judge, with fitted evidence](one-judge-with-fitted-evidence.md)
- [One judge, with fitted evidence](one-judge-with-fitted-evidence.md). **Partly overturned** by [Trees over runs, and a rule for plain view](trees-over-runs.md)
- [Trees over runs, and a rule for plain view](trees-over-runs.md)
- [Evidence across runs](evidence-across-runs.md)
- [Heights and onsets](heights-and-onsets.md)
- [Two judges on one recording](two-judges-on-one-recording.md)
- [A report that is wrong in bulk counts as wholly wrong](gross-hiders.md)
- [Research-grade sensors with default settings](dim-sensors.md)
- [Doubt and hearsay](doubt-and-hearsay.md)
- [Excuses for a miss](excuses-for-a-miss.md)
- [The excuses of matching](excuses-of-matching.md). **Partly overturned** by [Bodies are matched by the ground that they cover (Q10, Q11, Q12)](bodies-by-their-ground.md)
- [Ghosts and phantoms](ghosts-and-phantoms.md)
- [To deny, a witness must be able to see (Q1 to Q4)](able-to-see.md)
- [A sensor's own record says what it can see (G19)](a-sensors-own-record.md)
- [Glare, banks of fog, a lone lidar and a false place](glare-and-banks-of-fog.md). **Partly overturned** by [One sun for the whole city](one-sun-for-the-city.md)
- [Haze and a low sun, counted over every make](haze-and-sun-over-every-make.md). **Partly overturned** by [One sun for the whole city](one-sun-for-the-city.md)
- [Who was newly accused, and why](who-was-newly-accused.md)
- [Counting both sides of a false account](count-both-sides-of-a-false-account.md)
- [A lost count carries over to what the same witnesses alone see](a-lost-count-carries-over.md)
- [An honest car was charged with a liar's phantom](an-honest-car-charged-with-a-liars-phantom.md)
- [Why a mixed fleet was accused, and its liars were late](unlike-makes-and-thinned-lists.md)
- [People between the lanes of a yard](people-between-lanes.md)
- [Metres of error of position cost weight, and the mended report is judged](echoes-cost-weight-not-record.md)
- [A closer look at trucks](a-closer-look-at-trucks.md)
- [One sun for the whole city](one-sun-for-the-city.md)
- [Who is still accused in a mixed fleet](who-is-still-accused.md)
- [Sensors that slip](sensors-that-slip.md)
- [What overlapping faults cost a catch](overlapping-faults.md)
- [The liars of the port's yard](the-yards-liars.md)
- [What gets honest vehicles accused in rain, fog and jams](what-rain-and-jams-accuse.md)
- [The judge as a function](the-judge-as-a-function.md)
- [A learned judge with a tracker of runs of its own](a-second-tracker-of-runs.md)
- [One learned ratio for each lie, on the judge's own pairs](one-ratio-for-each-lie.md)
- [The ratio on the pair](the-ratio-on-the-pair.md)
- [Bars by the judge's own count](bars-by-the-judges-count.md)
- [A cause for each lost weight](a-cause-for-each-lost-weight.md)
- [The time that the promise leaves](the-time-that-the-promise-leaves.md)

## Calibration

- [Calibrating a make](calibration.md)
- [`calibrate` checks itself](calibrate-checks-itself.md)
- [Trees over a make's own runs](trees-over-a-makes-own-runs.md)
- [Proving a make on its live traffic](proving-a-make.md)
- [Diagnosing a recording by votes](diagnosis-by-votes.md)
- [What a make's own trees may say, and when a make passes](what-a-makes-own-trees-may-say.md)

## Replication and storage

- [Replicating the whole state, or changes alone](whole-state-or-changes.md)
- [Replacing replicas when any disk may be old](replacing-replicas.md). **Overturned** by [Five members, of which three work](five-members.md)
- [Five members, of which three work](five-members.md)
- [Frame numbers for a follower that is left alone](a-lone-follower.md). **Overturned** by [Without stand-ins](without-stand-ins.md)
- [Without stand-ins](without-stand-ins.md)
- [When a region has been rolled back](rolled-back-regions.md)
- [How dossiers move between regions](custody-transfers.md)
- [A dossier leaves with the round's commit](handoff-at-the-round.md)
- [Frame numbers hold no map generation](frame-numbers-and-maps.md)
- [Replicas are stored in SQLite](storage-library.md). **Partly overturned** by [The store writes changes, and every round keeps all of its evidence](store-writes-changes.md)
- [A region syncs only its record](sync-only-the-record.md). **Overturned** by [The last of the two-speed commit](one-speed-of-commit.md)
- [The store writes changes, and every round keeps all of its evidence](store-writes-changes.md)
- [The last of the two-speed commit](one-speed-of-commit.md)
- [Parked dossiers are on the disk (Z16)](parked-dossiers-on-the-disk.md)
- [Old formats are read in one folder](old-formats-in-one-folder.md)
- [The cluster file is replicated data](cluster-file.md)
- [Enrolments stay in the cluster file's bytes](enrolments-in-the-files-bytes.md)
- [A node follows the fleet's time of day](time-of-day.md)
- [Rows and probation](rows-and-probation.md)
- [A panel that lets a majority restart a region](a-panel-that-fences.md)

## Faults and load

- [Fast heartbeats, or detection prompted by clients](failure-detection.md)
- [The storm after a takeover](failover-storm.md)
- [Links give up early and dial afresh](links.md)
- [Links to homes, and cold paths](links-to-homes.md)
- [Seeds only steer](seeds-only-steer.md)
- [Nodes that are 60 ms apart](far-nodes.md)
- [Recovery on a thin backhaul (Z10)](backhaul-recovery.md)
- [Standbys on a nearly full backhaul](standbys-on-a-nearly-full-backhaul.md)
- [Doubts on a thin backhaul](doubts-on-a-thin-backhaul.md)
- [Slow lines, and links that are broken one way](bad-lines.md)
- [The placement is stored, not computed](placement-in-the-file.md). **Partly overturned** by [Zones, and rebuilding on any node (Z12, Z13)](zones.md)
- [Zones, and rebuilding on any node (Z12, Z13)](zones.md)
- [Leadership follows load](placement-by-load.md). **Partly overturned** by [Spreading a crowd over cores and nodes](crowds.md)
- [Spreading a crowd over cores and nodes](crowds.md)
- [Three times a node's capacity](overload.md). **Partly overturned** by [Turns in overload (Z11)](turns-in-overload.md)
- [One queue, one relay, and which dampers stay](one-queue-one-relay.md)
- [Turns in overload (Z11)](turns-in-overload.md)
- [Shown turns, and located drops (Z11)](shown-turns-and-located-drops.md)
- [Votes first in overload (Z11)](votes-first-in-overload.md)
- [The hot intersection on one-core machines](hot-intersection-on-small-machines.md)
- [Fronts for a crowd](fronts.md)
- [A crowd on one slow core](a-crowd-on-one-core.md)
- [What grows with the city](ten-times-the-pilot.md)
- [A hung node restarts, and a revoked one stays down](hung-and-revoked-nodes.md)

## Cost

- [The baseline](baseline.md)
- [A node's roofline, and how far from it we are](roofline.md)
- [What a report costs, and what made it cheaper](cpu-per-report.md)
- [A lane naps, and a node takes few lanes](lanes-and-naps.md)
- [Each region is fused apart](fusing-regions-apart.md)
- [Mispredicted branches, cold tracks and copies](mispredictions-and-copies.md)
- [Less work in fusion and trust for each report](less-work-for-each-report.md)
- [What a report costs outside fusion and trust](the-cost-outside-fusion.md)
- [What the new store and the gateway cost on a quiet machine](cost-with-the-new-store-and-the-gateway.md)
- [What judging a report costs](the-cost-of-judging.md)
- [The tracker, views and frames in vectors](the-tracker-in-vectors.md)
- [A round is coded once, and what else a node spends around its engine](a-round-is-coded-once.md)
- [Scenery: who looks at what in a crowd](scenery-in-a-crowd.md)
- [The port's first run, and what limits it](the-ports-first-run.md)
- [The port's start, and its balancer](the-ports-start-and-its-balancer.md)
- [Reading and writing JSON Lines](reading-json-lines.md)
- [The slow commands](the-slow-commands.md)
- [A second pass at what a node spends around its engine](a-second-pass-around-the-engine.md)
- [The engine's cost in the port, and in overload](the-engine-in-the-port.md)
- [The port for ten minutes](the-port-for-ten-minutes.md)
- [The figures of 0.4.0, on up to 1,000 machines](figures-of-0.4.0.md)
- [Where the time goes in 0.7.0](where-the-time-goes.md)
- [The figures of 0.6.0 and 0.7.0](figures-of-0.6.0-and-0.7.0.md)
- [Figures of 0.8.0, beside 0.7.0](figures-of-0.8.0.md)

## The radio and standard messages

- [Replays, with no handshake and no clock](replays-without-a-handshake.md)
- [Scenes as deltas, and the last try sent twice](scene-delivery.md). **Partly overturned** by [Spares that follow the measured loss](spares-for-a-lossy-radio.md)
- [A busy junction's scene in one datagram](one-datagram-a-scene.md)
- [Frames across a client's restart](frames-across-a-restart.md)
- [Reports as deltas, and scenes in Rice codes](reports-as-deltas.md)
- [Spares that follow the measured loss](spares-for-a-lossy-radio.md)
- [Nonces for years under one key](nonces.md)
- [The library's wakes](the-librarys-wakes.md)
- [Codecs for standard messages](codecs-for-standard-messages.md)
- [Messages of only a position](messages-of-only-a-position.md)
- [The first day](the-first-day.md)
- [The gateway: its threads, its time and its losses](the-gateway.md)
- [Gateways' keys, and bindings](gateways-keys.md)
- [Unbound senders](unbound-senders.md)
- [Scenes for those that only listen](scenes-out.md)
- [The gateway's speed](the-gateways-speed.md)
- [Withdrawals are acts, and a signature covers hashes of names](withdrawals-as-acts.md)

## Operating

- [The console is a client, and browsers poll it](console.md)
- [Working through flags](flags-at-the-console.md)
- [Revoking by naming the good key](revoking-by-the-good-key.md)
- [What a stranger can cost a node](bounds-on-strangers.md)
- [Two Unicode forms of one name](unicode-names.md)
- [Reports are recorded by an operator's client](recording-live-reports.md)
- [A recording that is out of order](recordings-out-of-order.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Backup and restore](backup-and-restore.md)
- [Roles, notes of reading, and erasing a vehicle](roles-and-erasure.md)
- [The incident archive](the-incident-archive.md)
- [A flag's signed messages](signed-messages-with-a-flag.md)
- [Following the runbook as written](following-the-runbook.md)
- [The operators' side of the rows](rows-in-the-operators-tools.md)
- [Finding the broken sensors](finding-broken-sensors.md)
- [Exporting each object once](exporting-each-object-once.md)
- [Events for other programs](events-for-other-programs.md)

## Simulating and checking

- [Traffic that holds 300 vehicles at one junction](simulated-traffic.md)
- [Sensors and liars that don't flatter the detector](simulated-sensors-and-liars.md)
- [One world in many processes](one-world-in-many-processes.md)
- [A second sensor model that nobody fits to](held-out-model.md)
- [Finding out why the detector didn't transfer](generators-for-diagnosis.md)
- [Replaying a real detector's errors](replaying-real-errors.md)
- [A mixed fleet, its weather and a yard, in the generators](a-mixed-fleet-in-the-simulator.md)
- [The cost of evaluating](cost-of-evaluating.md)
- [Floors under detection](floors-under-detection.md)
- [An adversary that searches](adversary.md)
- [What the fault simulator is, and what it found](fault-simulator.md)
- [Rare faults in fresh seeds](rare-faults-in-fresh-seeds.md)
- [What a second checker found on real nodes](faults-on-real-nodes.md)
- [Power cuts and the junction, on separate machines](power-cuts-and-the-junction-on-separate-machines.md)
- [An independent check of 0.4.0](independent-check-0.4.md)
- [An independent check of the gateway and the store](independent-check-of-the-gateway-and-store.md)
- [The tests that were changed after 0.4.0](tests-changed-since-0.4.md)
- [Three fault tests that CI failed now and then](steadying-three-fault-tests.md)
- [Four tests that the account of sight had loosened](tests-that-the-account-of-sight-changed.md)
- [The floors on large samples](the-floors-on-large-samples.md)
- [The fault checks for 0.6.0](fault-checks-for-0.6.0.md)
- [Three rare seeds, traced](three-rare-seeds.md)
- [An independent check of 0.6.0](independent-check-0.6.md)
- [The time of CI](the-time-of-ci.md). **Partly overturned** by [A CI that a sound commit passes](a-ci-that-a-sound-commit-passes.md)
- [A CI that a sound commit passes](a-ci-that-a-sound-commit-passes.md)
- [Bounds on time with no weight](bounds-on-no-weight.md)
- [The tests that 0.7.0 loosened](tests-loosened-in-0.7.md)
- [Tests that changed since 0.7.0, read a second time](tests-changed-since-0.7.md)
- [The stages and the rows beside 0.7.0](the-stages-and-rows-beside-0.7.0.md)
- [The independent check after the rows](the-check-after-the-rows.md)
- [A second reading of the tests that the panel and the causes changed](a-second-reading-of-the-changed-tests.md)
- [A third reading of the changed tests](a-third-reading-of-the-changed-tests.md)
- [The panel and the causes beside 0.7.0](the-panel-and-the-causes-beside-0.7.0.md)
- [The learned judge in the pilot](the-learned-judge-in-the-pilot.md)
- [Stalls of the test machine](stalls-of-the-test-machine.md)
- [Chance failures among the tests of clusters](chance-failures-among-the-clusters.md)
- [A fourth reading of the changed tests](a-fourth-reading-of-the-changed-tests.md)
- [The independent check of 0.8.0](the-last-independent-check.md)
- [What 0.8.0 promises, beside 0.7.0](what-0.8.0-promises.md)
- [A fifth reading of the changed tests](a-fifth-reading-of-the-changed-tests.md)
- [A fifth reading of the changed tests](a-fifth-reading-of-the-changed-tests.md)
