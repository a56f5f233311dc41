# The open bugs

This is every known fault, one to a line. [The known issues](../../README.md#known-issues) group them by cause, for users.

An id such as RS3 begins the name of the bug's entry in this folder, which also has the entries of bugs that are fixed. `git grep NAME` finds a test.
Most of these tests are expected to fail, so a fix shows itself. *No test* means that none shows the fault itself. Those in files named `identical` or `same_inputs` show instead that two different cases give the same input.

## Records and keys

- If the directory is lost too, enrolling a vehicle again after a restore skips its probation (UP2). *Test:* `test_a_vehicle_that_drove_before_a_restore_is_on_probation_though_enrolled_again`.
- No event tells that a flag with only a row was cleared (UP4). *Test:* `test_the_clearing_of_a_flag_that_has_only_a_row_is_an_event`.
- After a restore, a parked vehicle's later flag is listed as open (UP5). *Test:* `test_a_flag_from_after_the_backup_is_listed_as_held`.
- After a restore, an erased vehicle's flag whose clearing only another administrator's directory knows must be cleared again (UP1). *No test.*
- After a vehicle's program crashes, old disks can give it the same frame numbers again (FK5). *Test:* `test_nor_does_it_to_a_program_that_crashed`.
- A store's file that is overwritten in place goes unnoticed while its node runs, and so does the removal of `rows.db` alone until a row changes. A power cut within seconds of a WAL's removal loses what it held (WK2, FX1, FX2). *No test.*
- If every disk is put back from a copy, which the runbook forbids, a flag that no administrator's command has seen is lost with no alarm. Other flags come back without their evidence and audit, and a fall of trust with no flag is lost (Z7). *Tests:* `test_flags_that_were_lost_with_every_disk_come_back`, `EveryDiskPutBackIsAPowerCutAtTheTimeOfTheCopy`.
- On probation, a liar in short bursts can keep a trust of 0.5 after its lost dossier would have been flagged, if the row that told of its lapses is lost too. It also has weight after ten minutes of truth where that flag would have been held ([probation](../rows-and-probation.md#a-row-that-tells-of-lapses)). *Tests:* `ALiarOnProbationHasNoWeightOnceItsTwinIsFlagged`, `ALiarWhoseRowIsLostTooIsTheSameAsAVehicleThatLapsesOnce`.
- A restart by a majority with an old disk can lack, until another member returns, a flag that neither a fourth member nor the panel had synced 40 ms after it was raised. The region is on probation. It is new since 0.7.0. *No test.*
- A probation on a node with a blank disk waits for that node's rows only while pages of them keep coming. *No test.*
- A dossier that has missed over 16 closings holds the flags that it had open, until an operator clears them. A copy of the rows can reopen a flag only once it has missed 1,000 clearances of one vehicle. Two flags can share a number after a `vouch` or a restart by a majority, and both then stand, with a suffix. *No test.*
- A returning disk hands back its records 2 MB at a time. If its node restarts meanwhile, the rest stay in `superseded-TIME`. *No test.*
- If a liar's witnesses go on probation and it does not, its open dispute can lapse. Its trust then rose from 0.5 to 0.6 before its flag, in `fault-simulator --blackout 3 --zones 3 --seed 6108039`. *No test.*
- After a `vouch` for old disks, a vehicle's next handoff can be taken for a repeat. Its dossier is then made afresh with its flags, and it has a second probation, as in `fault-simulator --old-copies --seed 6200086`. *No test.*
- A decision that was refused may still be carried out, if its vehicle is erased or its operator's role is taken just after the tool's check, and that is then undone. The refusal says so (RH1). *No test.*
- In a cluster that grew from one node, under an earlier release or with `--backups-destroyed`, a machine that is restored from that time serves vehicles that know of no other for as long as no peer and no operator can reach it. A flagged liar has its weight back meanwhile (RS3). *Tests:* `test_a_restored_first_machine_serves_no_vehicle_that_knows_only_of_it`, `AMachineRestoredFromBeforeItsClusterGrewIsAClusterThatNeverDid`.
- After `vouch --force`, or in a cluster of five or fewer, if most of the nodes that a `vouch` gave up return together while no node that knows of it can reach them, they serve from their old state until one can, or an operator's tool does. A liar can have its weight back meanwhile (AO5). *Tests:* `test_nodes_that_return_after_a_vouch_lead_nothing_though_no_other_runs`, `ToThoseThatAForcedVouchGaveUpItIsAPowerCutAfterWhichOneNodeStaysOff`.
- After a `vouch` across a cut, which the runbook forbids, both sides go on unmarked if the other is a quorum, until a node or an operator's tool has reached both (L7). *Tests:* `test_a_quorum_drops_nothing_that_a_node_beyond_a_cut_is_told`, `ToEachSideOfAVouchAcrossACutTheOtherIsDead`.
- In a cluster file that was signed before format 6, an erasure that arrives late leaves the name until the next `publish`, which `status` asks for (OA4). *No test.*
- If the ledger has lost a binding's row, `bind` takes a shorter one for a new binding, and the old one keeps its weight. `withdraw` ends it (OC3). *Test:* `ABindingThatIsLostWithItsLedgerLeavesNoTrace`.
- A `vouch` for a copy that has missed 1,000 takeovers or about 40 restarts by a majority, with no answer from a node that knows of them, can reuse frame numbers. *Test:* `ALoneCopyIsTheSameHoweverManyEpochsItHasMissed`.
- A lost withdrawal that 0.6.0 made costs its vehicle every pseudonym (OC4). A restore that merges a ledger of 0.6.0 can withdraw an extended pseudonym, if its vehicle had another withdrawal between the copies (OE3). *Tests:* `RepeatingALostWithdrawalOfAnOldReleaseLeavesTheOtherPseudonyms`, `ALostWithdrawalThatIsRepeatedAfterItLeavesTheOtherPseudonyms`, `AnOldLedgerCannotTellWhichPseudonymItLacks`, `AClusterFileCannotTellWhichPseudonymWasWithdrawn`, `TwoLedgersCannotTellAnExtensionFromAWithdrawalThatTheLaterLacks`.
- Where a sync takes 60 ms or more, a power cut can lose over 150 ms of evidence, which no scene has used. So can a leader's crash, if its links have grown slow since its election (EH3). *Test:* `AfterAPowerCutSlowDisksAreTheSameWhetherOrNotTheLastReportsCame`.
- A flag lacks the signed messages of the last moments before its only gateway dies. *No test.*
- A flag that has only a row leaves `flags list` once it is cleared. The `audit` keeps the clearance. *No test.*
- In a log whose last entry 0.6.0 wrote, a sender that guessed the next serial can have its bytes believed, or the store set aside (SA4). *Test:* `ThatGuessedTheNextSerialIsNotBelievedThoughTheLastEntryHasNoSeal`.
- What the archive stored while its keeper's date was far ahead counts only the time in which a keeper runs towards `--max-days` (KH4). *Test:* `DropsWhatItStoredUnderADateFarAheadOnceWhatFollowedIsOld`.
- While a vehicle has four open flags, a further lie raises none, so an operator who clears those never learns of it (LM8). *Test:* `test_a_lie_after_four_flags_raises_a_flag_of_its_own`.
- The flag of a liar that switches off in its lie is not held until it reports again (QR5). *Test:* `test_the_flag_of_a_liar_that_switches_off_in_its_lie_is_held`.
- In a cluster that was once restored, a `vouch` for blank disks sends frame numbers back, and vehicles that were served before take no scenes (AU2). *No test.*
- A `restore` in a new directory, with no later cluster file, revives the keys that were revoked and the names that were erased since the backup, and exits with 0 (AU5). *No test.*
- After a restore in a new directory, the `audit` can lack an enrolment that was made while the nodes were down (OP9). *No test.*
- Two machines can run as one node, and `status --wait` passes. After a cut between them both sides serve, unmarked, and records are lost (WK1). *No test.*
- With few vehicles about, the archive files a region's reports and scenes under its leader's wrong time. `archive show` then finds none, and declares no hole (QR3). *No test.*
- An archive that is cut off from a region with no reporting vehicle lacks the scenes that its neighbours' reports made, and declares no hole (QR4, OP4). *No test.*
- A closed flag's evidence is dropped once its region has raised 256 more, even if it was never exported, and `audit --evidence` does not say so (AU15). *No test.*
- While one node's host name goes unanswered, a new cluster file, as from an enrolment, makes a declared hole in the archive (DS4). *No test.*
- In a large fleet, an `erase` of 1,000 names runs for over a minute, and a `revoke` waits behind it in silence (OP6). *No test.*
- An `erase` of thousands of vehicles that witnessed each other's flags runs out of time, and so does its repeat (OP7). *No test.*

## Service that does not return

- On five nodes, a region that lacks two of its members after a power cut waits for one of them, or for a `vouch` (Z14). *Test:* `ABareMajorityOfASmallClusterCannotTellAnOldDiskFromAPowerCut`.
- On three nodes, a restart just as a member is revoked needs a `vouch`, unless that member is running and `nodes replace` has no `--force` (XO9). *Test:* `ThreeMembersSurviveARestartAtTheMomentThatOneIsRevoked`.
- While two of a region's members and about half of the panel are away, a decision there is carried out but not confirmed. It is new since 0.7.0. *No test.*
- A restore that nothing tells of the last one serves no vehicle of that one, and reuses frame numbers. *Tests:* `test_a_vehicle_is_served_after_a_restore_that_has_forgotten_the_last`, `ARestoreThatNothingTellsOfTheLastIsAFirstOne`.
- Without `--cluster`, a restore serves no vehicle none of whose nodes is in the backup or among the next 32 (OA2). *Tests:* `test_a_vehicle_is_served_however_many_nodes_were_replaced_since_the_backup`, `ARestoreCannotTellHowManyNodesCameAfterItsBackup`.
- After a restore, an old node's name that goes to another old address can mislead vehicles. *No test.*
- Nodes that start over 2 s apart after a power cut can cost a probation that a longer wait would have spared, and it holds each open flag. It is new since 0.7.0. *No test.*
- A line that is slow only towards the vehicles stays in use if its lane serves under three groups, or no member's lane has vehicles. Otherwise its node tries leading again at doubling intervals, for about 6 s each time. A link between leaders that loses much but answers quickly is not gone round. *No test.*
- Vehicles whose clocks are wrong alike by under 120 ms can move a lane's time by that much. If every node and one vehicle share a wrong time, up to 12 right vehicles for each node are refused. *No test.*
- Probation does not end while a witness may be unheard, as within about 250 m of a stopped region, nor for a vehicle that meets no witnesses. The first is new since 0.7.0. *Test:* `NorFromAnybodyWithinIt`.
- After a `vouch`, a restore or a restart by a majority, a vehicle that had a key before the cluster file listed it begins on probation. That is so for those that `drive` enrols, or `enrol` while their home is not served. *No test.*
- After an interrupted `nodes replace` on three nodes, `status --wait` exits with 0 though stopping one more node stops every region (OP8). *No test.*
- After about 120,000 rekeyings, a crash costs every vehicle about a second of scenes, and a power cut up to 28 s. The history never shrinks (CO2). *No test.*
- After about 120,000 rekeyings, a planned restart or a single enrolment stops service for seconds (OP5). *No test.*
- Nodes that are listed by host name don't start while the name server is down (DS1). *No test.*
- A path between nodes that drops full-sized packets in silence stops a busy region, though the idle cluster is healthy (DS3). *No test.*
- One host name that goes unanswered holds up every node's start and every command, and a `revoke` by 40 s (DS2). *No test.*
- A node that returns at another IP address leads where no tool reaches it. Until it is drained, its flags can't be listed and no backup can be taken (WK7). *No test.*
- A node with one unwritable store file restarts every 5 s without end, and writes about 260 GB a day (DS8). *No test.*
- While a vehicle's own disk hangs, the library gives it no scenes from the next segment on (AU13). *No test.*
- A node dies when it logs to a closed pipe, so one crash can then kill every successor. Those under systemd or `up` are safe (DS7). *No test.*

## Scenes that are wrong, and not marked

- A vehicle that nobody else sees is shown only as a pedestrian, if a phone inside it was on the air first (GP2). *Test:* `test_a_bus_is_shown_though_its_drivers_phone_was_on_the_air_before_it`.
- A takeover from or by a node of 0.7.0 can refute a real person. So can one in whose first 0.6 s alone two saw her, or one that comes 0.3 s after an unbelieved track's last listing (QR1). *No test.*
- Before witnesses on probation, a liar with weight shapes an unverified object (TP2). *No test.*
- Of two unbound cars with one id, only one is itself shown (WK3). *No test.*
- Two like vehicles that move together, one above the other, are one object if a level has one witness, or both levels' witnesses share much else (J15). *Tests:* `test_a_car_above_another_with_one_witness_and_one_car_that_all_see`, `test_two_platoons_one_above_the_other_and_one_platoon`.
- In a crowd, a neighbour's sighting within the sensors' noise can be a person's third witness (FA12). *Tests:* `test_one_that_sees_only_her_neighbour_is_not_a_persons_third_witness`, `test_a_third_witness_that_is_a_little_off_and_one_that_sees_only_her_neighbour`.
- Two liars can add an unverified person beside a real one or move her by up to 6 m, and go unflagged (SG1). *Tests:* `test_two_liars_add_no_person_beside_a_real_one_unflagged`, `test_two_people_either_side_of_a_screen_and_one_whom_two_liars_move`.
- Where ways are stacked, and three vehicles share an error of position from their first reports or are seen by nobody else, their copies of sparse traffic can be verified. Three on the other level send the same reports (WD1). *Test:* `test_three_that_share_an_error_from_the_start_and_three_on_another_level`.
- A verified object's speed or heading [may be a wrong guess](../../docs/architecture.md#borne-out-fields). Libraries up to 0.6.0 are told so only if they ask for `borne_out` (J53, RJ3). *Tests:* `test_a_bus_across_the_road_and_one_that_a_liar_turns`, `test_a_platoon_at_two_speeds_that_is_listed_once_a_second`.
- For two rounds after a takeover in a crowd, up to one belief in 2,000 is too low (TB1). *No test.*
- Until a gateway's sender has been seen to give most of a date's objects anew, an object that it lists twice under one date can be two, if it has no id or both lists come at once and its places differ by over 0.6 of its width. Two neighbours in two parts are the same messages (VH8). *Test:* `test_a_person_who_is_listed_twice_under_one_date_is_one_object`.
- What only a slow sender lists can be missing from unmarked scenes until its second report, if its leader crashed within half a second of its first ([why](a-restore-forgets-its-slow-senders.md)). *No test.*
- Two takeovers within half a second, after a power cut, can lose an object's belief, as in `fault-simulator --seed 7300256`. *No test.*
- A truck that brakes hard in an outage of 2 s can change its id, or take that of an unseen follower (RL4). *No test.*
- In a `drive` of a recording from `convert`, a list that was cut short marks only its sender's segment (GA24). *No test.*
- Beside a queue of over 20 connected vehicles that face away, three liars get a phantom verified before six honest witnesses (LM2). *Test:* `test_three_liars_beside_a_queue_get_no_phantom_verified_before_six_witnesses`.
- Once most witnesses' radios have been out for 10 s, three colluders get a phantom verified (AU12). *Test:* `test_a_long_outage_of_most_witnesses_radios_verifies_no_phantom`.
- Two people 1.1 m apart are one, if over 24 witnesses each list only one of them (LM13). *Test:* `test_two_people_who_are_each_listed_by_one_queue_stay_two`.
- After a takeover, a lorry whose size was borne out shrinks on one vehicle's word (QR7). *Test:* `test_a_takeover_shrinks_no_lorry_on_one_vehicles_word`.
- After a takeover, a flagged liar can turn a truck into a car until its slow witnesses next report. It is unverified meanwhile (QR6). *Test:* `test_a_takeover_lets_no_flagged_liar_turn_a_truck_into_a_car`.
- Once a region's count of ids wraps, an unbound sender's object can get an id that is still in use (DS6). *No test.*
- The Python library takes `None` for an object's `east` or `north` as 0 m, with no error (WK14). *Test:* `test_python_takes_none_only_for_a_field_that_has_a_default`.

## Honest vehicles that are accused, or have no weight

- Vehicles on trial get admitted ones on probation flagged, and shield liars there (TP1). *Test:* `test_vehicles_on_trial_get_no_admitted_vehicle_flagged_after_a_power_cut`.
- A vehicle on probation is flagged behind an unmapped wall or in a low sun, once its accusers have weight (TP4). *Test:* `NorIsOneOnProbation`.
- An object that vanishes before an honest vehicle leaves a dispute open for a minute, so its probation can't end ([entry](an-honest-car-with-no-weight-after-a-rollback.md)). *No test.*
- A passenger's phone that is enrolled with a person's size is flagged for altering her vehicle (GP5). *Test:* `test_a_passengers_phone_is_not_accused`.
- A bus that sends only CAMs loses its weight among lists that leave out connected vehicles (GP6). *Test:* `test_a_bus_keeps_its_weight_among_lists_that_leave_out_connected_vehicles`.
- A fleet of several makes has over 2% of its honest vehicles accused in ten minutes, most for trucks and phantom people, and many of its liars are late. So has one of the four models of a single make ([figures](../../docs/detection.md), G9, G21). *Tests:* `test_a_make_whose_ghosts_last_for_seconds`, `test_under_two_in_a_hundred_honest_vehicles_are_accused`.
- Honest vehicles get about 12 held flags in 1,000 hours. The aim is 1. *No test.*
- In banks of fog, a mixed fleet can have well over 2% accused (Q1). *Tests:* `test_a_sensor_that_slips_may_lose_a_far_truck_for_a_while`, `test_a_sensor_that_slips_may_misplace_a_person_for_a_while`, `test_those_that_lose_only_a_truck_in_a_low_sun_are_not_flagged`, `test_under_two_in_a_hundred_of_a_mixed_fleet_are_accused`, `test_those_that_look_into_a_low_sun_are_not_flagged`.
- Under a low sun, an honest vehicle can be flagged until three of one make have lost something smaller than a truck in the glare (Q1). *Tests:* `test_a_sensor_that_slips_may_lose_a_far_truck_for_a_while`, `test_a_sensor_that_slips_may_misplace_a_person_for_a_while`, `test_those_that_lose_only_a_truck_in_a_low_sun_are_not_flagged`, `test_under_two_in_a_hundred_of_a_mixed_fleet_are_accused`, `test_those_that_look_into_a_low_sun_are_not_flagged`.
- An honest vehicle whose reports are a plain liar's is flagged, unless a `make`, a true `range` or `sigma`, or the map sets it apart ([limits](../../docs/limits.md#honest-vehicles-that-send-a-liars-reports): FA8, Q2, JA11, WD2, Q6, YJ2, JE5). *Tests:* `test_the_only_one_that_lists_a_container_is_not_accused`, `test_a_car_that_is_always_one_car_out_in_a_lane_is_not_flagged`, `test_the_one_car_that_sees_a_person_along_a_bus_is_not_accused`, `test_a_person_is_invented_beside_a_bus_among_witnesses_that_slip`, `test_a_far_person_who_passes_a_bus_shelter_gets_nobody_flagged`, `test_a_person_behind_an_unmapped_shelter_and_one_that_is_hidden`, `test_the_one_sensor_that_sees_a_thing_and_its_inventor`, `test_a_lidar_is_not_accused_for_a_person_whom_cameras_miss_at_night`, `test_a_car_that_is_one_car_out_in_an_even_lane_and_an_inventor`, `test_accomplices_that_outnumber_the_witnesses_and_fall_silent_delay_no_catch`, `test_two_lidars_of_which_one_fails_and_two_inventors_in_a_street_without_people`, `test_a_silent_accomplice_delays_no_catch_in_a_street_without_people`, `test_a_sender_that_sees_a_short_way_and_gives_no_range`, `test_a_sensor_of_short_sight_and_a_hider`.
- A list that leaves out all connected vehicles can be flagged for one, if it has never lacked two at once in a good view (NA8). *Tests:* `test_a_list_that_leaves_out_all_senders_and_the_hider_of_the_only_near_one`, `test_a_list_that_leaves_out_all_senders_is_not_flagged_for_the_only_near_one`, `test_a_hider_of_a_connected_truck_that_lists_no_sender_is_flagged`.
- Witnesses that would agree with a vehicle, and whose radios fail one by one before an object comes, pass for parked, so two hiders can then get its lister flagged. So they can if they come after the silence began (DE2). *No test.*
- A car that exists for only a tenth of each second, as every witness tells it, has once got one of them flagged for hiding it. *No test.*
- A real train can be refuted, and its lister flagged, by witnesses that list none of it though its centre is within their range. That was 1 of 300 streets (JA15). *Tests:* `test_a_phantom_whose_centre_is_out_of_its_witnesses_range_is_caught`, `test_a_real_train_that_witnesses_lose_within_their_range_is_not_refuted`.
- A thinned sender can be flagged if it truly drops an object for one whole period and then loses its next listings, or has only ever been heard at one slow, steady rate. A hider at that rate sends the same reports (VB1). *Tests:* `IsNotFlaggedHoweverManyOfItsNextListingsAreLost`, `SendsAHidersReports`.
- An honest vehicle has no weight before two hiders while the witnesses that agree with it are cut off (RA2). *Tests:* `test_an_honest_vehicle_keeps_its_weight_while_a_follower_is_cut_off`, `test_an_honest_vehicle_keeps_its_weight_while_its_seconders_are_cut_off`.
- Among near-exact sensors, one of three witnesses that is steadily 0.8 m off leaves a real person unverified (JD7). *Test:* `test_a_person_whom_three_see_within_their_sigmas_is_verified`.
- A phone whose error drifts beyond three of its sigmas on open ground is flagged. That was 2 of 97 in ten minutes. *No test.*
- On one of the four generators, honest vehicles have no weight for 1.9% of the time. The aim is under 1%. *Test:* `bench/evaluate/floors.toml`.
- A vehicle whose position is over 2 m out has no weight meanwhile, which among tall buildings is an eighth of the time. If no shift of up to 15 m mends its reports for about 20 s, it is down-weighted with no flag. *No test.*
- In a packed yard, a box that one or two sensors misplace can be shown unverified on another vehicle for up to 1.5 s (FA15). *Test:* `test_no_vehicle_in_a_packed_yard_has_two_tracks_for_most_of_a_second`.
- If outages swallow the whole pause between two ghosts on one spot, or every listing that a thinned sender had due in it, they are joined, which can get their sender flagged. A steady inventor sends the same reports. Repeated outages can also charge a slow sender again for one old ghost, in 2 of 600 trials (CJ2). *Test:* `test_two_ghosts_whose_whole_pause_is_lost_and_a_steady_phantom`.
- A thinned sender with over 384 objects in view is flagged for hiding the farthest (LM6). *Test:* `test_thinned_senders_beside_a_crowd_are_not_accused`.
- One vehicle that sends each new list twice can fill its region's 8,192 tracks and keep its trust. A new bus is then in no scene, and an honest car is flagged for what the bus hides (LM9). *No test.*

## Liars that are caught late, or never

- A probation leaves half of the weight, so outnumbered liars keep 0.9 (TP3). *Test:* `test_four_whose_probation_is_over_convict_three_inventors`.
- Over twelve runs that flicker shut out a hidden truck (FX3). *Test:* `tests/live/test_open_flickering_runs.py`.
- Twelve strong runs that wait keep out a thirteenth that also waits (LM10). *No test.*
- With KITTI's errors or research-grade sensors, no phantom person is caught in 3 s, and few ever. 0.7.0 caught more, and accused far more honest vehicles. One generator's mixed fleet also has fewer liars caught in time than in 0.7.0 ([figures](../../docs/detection.md)). *No test.*
- With sensors that err a little, a phantom car is flagged only after 4.6 to 5.6 s, and a cyclist or motorcycle after up to 3.5 s, even in the open before four witnesses. 0.7.0 took 2.7 s. It is refuted meanwhile. *Test:* `test_a_phantom_car_that_four_witnesses_deny_is_flagged_in_time`.
- A liar whose own clock jumps during its phantom's run was not flagged after 4 s. It could do that on purpose ([the seeds](seeds-that-still-fail.md)). *No test.*
- A liar that has lost its weight while witnesses were awaited has it back for half a second when that wait runs out, and is then flagged. *No test.*
- Where missing witnesses could bear a lie out, the liar loses its weight in time, but its flag waits until that doubt ends. A lie that is over by then mostly goes unflagged (YC2, BK2). *Test:* `ALiarIsCaughtThoughManyParkBesideItJustAfterAFault`.
- A liar that a stopped region, or two cars that were switched off together, could bear out has no weight and no flag until witnesses are heard. Honest streets send the same. It is new since 0.7.0. *No test.*
- A lie that ends while a fault delays its catch is never flagged, so its liar keeps a trust of 0.9. That was about one liar in ten, in 3 of 8 runs of `bench.promises`. A cut that left three of a hider's four witnesses in another region left it its weight until it healed. *No test.*
- One outage of 5 s makes about one later liar in forty late (LA2). *Test:* `test_a_hider_of_a_person_that_set_out_in_an_outage_is_caught`.
- In campaigns of mixed faults, 55 of 808 liars were never flagged, and among blackouts and vouches up to 25 of 91. Of those that were traced, most lied within an outage, and most of the rest seem to be YC2 (RF8). *Test:* `ALiarIsCaughtThoughManyParkBesideItJustAfterAFault`.
- A thinned sender that moves a car by 3 m from 31 m off keeps its weight if it lies from its first listing, or if its leader changes every second (RH9). *Test:* `test_a_thinned_sender_that_moves_a_car_from_its_first_listing_is_caught`.
- A CPM sender with no heading that has gone over 1 m since it described its sensors answers only for what they cover all round. If that is nothing, it can hide anything, and refutes no phantom (VH2). One whose parts have over 256 shapes answers for no miss (VJ3). *Tests:* `test_a_creeping_hider_with_no_heading_that_described_its_sensors_once_is_flagged`, `test_a_hider_whose_parts_each_give_their_own_regions_is_flagged`.
- A CPM sender that declares a blind spot of just over 2 m about itself can hide all whose centre is within 4 m, such as a truck in the next lane (VW1). *Test:* `test_a_hider_of_a_truck_in_the_next_lane_is_flagged_despite_a_small_blind_spot`.
- A truck of under 9.5 m whose witnesses all see it from one end can be stretched to 19 m away from them, by a liar that stands elsewhere. One that sees the whole of a longer truck sends the same reports (JH1). *Test:* `test_a_lie_about_a_short_wide_truck_is_caught`.
- A liar's trust can recover from an error of its own while its lie is out of view, or others list something on its phantom's spot. An honest vehicle sends the same reports. `evaluate` counts that as `trust_rose`, for about one in 500 liars of a mixed fleet (JH2). *Tests:* `ALiarsTrustDoesNotRiseWhileOthersListSomethingOnItsPhantomsSpot`, `test_a_ghost_where_a_person_then_steps_out_and_a_phantom_that_she_bears_out`.
- A mixed fleet's phantom people are probably caught in time about one point less often than in 0.6.0 (JH3). *No test.*
- A very long phantom goes unflagged if its centre is beyond its witnesses' range (JA15). *Tests:* `test_a_phantom_whose_centre_is_out_of_its_witnesses_range_is_caught`, `test_a_real_train_that_witnesses_lose_within_their_range_is_not_refuted`.
- An inventor of a person, or of a standing thing with no class, has no weight and no flag while only other makes, or vehicles with none, deny it and are not seen to detect such things (JG1). So has one beside three groups that have just stopped sending, for up to 10 s (JG4). A lie that ends by then leaves no record. *Tests:* `test_an_inventor_that_only_another_make_denies_is_flagged`, `test_an_inventor_is_flagged_though_three_groups_have_just_stopped`.
- A hider of a connected vehicle goes free if it lists none at all (NA8). A phantom that hops takes about 8 s from a sensor that slips, where it took 5 (JG5). *Tests:* `test_a_phantom_that_hops_is_caught_in_six_seconds`, `test_a_list_that_leaves_out_all_senders_and_the_hider_of_the_only_near_one`, `test_a_list_that_leaves_out_all_senders_is_not_flagged_for_the_only_near_one`, `test_a_hider_of_a_connected_truck_that_lists_no_sender_is_flagged`.
- A standing phantom goes unflagged if it is an SDSM's vehicle with no details, since that may be clutter (VF16). *Test:* `test_the_inventor_of_a_vehicle_with_no_details_is_flagged`.
- A truck that is hidden in one report a second goes free if a car with no reported box stands just before its hider. A person who was never listed needs five other groups in the hider's region (RF6). *Test:* `test_a_truck_that_is_hidden_once_a_second_among_few`.
- With exact sensors, 11 of 600 plain liars go free, all where a sensor at a vehicle's front, or a high one, would not have the view (G19). *Tests:* `test_a_plain_liar_is_caught_in_time`, `test_a_pedestrian_that_is_never_listed`.
- A hider with noisy sensors that also omits many people is late or free (JA2). So is a phantom vehicle in one report a second, from a sensor that slips (JA8). *Tests:* `test_a_noisy_hider_that_also_omits_people_is_caught`, `test_a_sensor_that_slips_flashes_a_car_among_slow_witnesses`.
- A phantom beside a bus goes free if witnesses slip, or its inventor faces the bus (JA11). With noisy sensors, a far one near a person whom the liar omits is caught late (JA16). *Tests:* `test_the_one_car_that_sees_a_person_along_a_bus_is_not_accused`, `test_a_person_is_invented_beside_a_bus_among_witnesses_that_slip`, `test_a_far_phantom_does_not_pass_for_a_person_that_a_noisy_sensor_omits`, `test_the_one_sensor_that_sees_a_thing_and_its_inventor`.
- A hider goes free if it leaves a box as high as a truck's deck (JA5), or is a bus with a car just ahead. *Test:* `test_a_box_as_high_as_a_deck_does_not_stand_for_a_truck`.
- A hider with gaps in a thinned list, or that has used unnumbered parts, has no weight and no flag. Honest senders that lose messages send the same. At 4 to 25% loss, 81% of the simulator's thinned hiders of trucks are flagged in 3 s, where 0.7.0's rules gave 92% ([whole lists](../only-a-whole-list-convicts.md)). *Test:* `tests/fusion/lost_listings_test.cpp`.
- A CPM sender whose only sensor is unsure answers for no miss. An honest one sends the same (VF7). *Test:* `test_a_hider_whose_only_sensor_is_unsure_is_flagged`.
- A witness that sends whole lists at an uneven rate votes only for its shorter gap (VB6). *Test:* `test_witnesses_that_send_at_an_uneven_rate_catch_a_hider`.
- A heading that is false from the first report, or from a sensor that slips, takes 8 s, and some false sizes are never caught (RB6). *Test:* `test_a_truck_that_is_turned_from_the_first_report_is_caught_in_time`.
- Outnumbered colluders go free or are late: two or three that invent a person in a street with no real one, and three that invent a car or a truck where its deniers list nothing. If they lie from their first report, an honest street sends the same. Of three that move a truck, one can be late (NA7). *Tests:* `test_outnumbered_colluders_are_caught`, `test_inventors_are_caught_in_a_street_with_no_people`, `AnAccompliceHasNoVetoThoughNoRealPersonIsAsFarOff`, `ThreeLiarsAreCaughtByFiveDeniers`, `ATakeoverSavesNoLiarWhoseAccomplicesAreCaughtFirst`, `AnAccompliceThatTurnsUpNowAndThenShieldsNoLiar`, `ThinnedWitnessesDropoutsDelayNoCatchOfThree`.
- Two colluders that claim a range at two false places can fake a fog, and then hide a truck. One may be able to where its witnesses cross into the next region (JA9). *Test:* `test_two_liars_that_claim_a_range_cannot_fake_a_fog`.
- A liar that posed on a car's spot for longer than that car has been on the air can take the spot back, which mutes the car (SE6). *Test:* `test_a_liar_that_long_posed_on_a_spot_cannot_take_it_back`.
- A roadside unit answers for no area that lies apart from its reference position, so a hider there goes free (GA23). An SDSM sender that stops in a sharp turn answers for little (VC7). *Tests:* `test_a_roadside_hider_is_flagged_wherever_its_area_begins`, `test_an_sdsm_hider_that_waits_in_a_turn_is_flagged`.
- Accomplices that tell the lie once and fall silent delay a flag until later witnesses come, if they outnumbered the witnesses, or invented a person in a street with no real one. Honest vehicles whose radios fail send the same. 0.5.0 mostly caught the liar in time (WD2). *Tests:* `test_accomplices_that_outnumber_the_witnesses_and_fall_silent_delay_no_catch`, `test_two_lidars_of_which_one_fails_and_two_inventors_in_a_street_without_people`, `test_a_silent_accomplice_delays_no_catch_in_a_street_without_people`.
- A sender at a false place that lists none of those that miss it passes for one behind a wall. A phantom that those could hide stays unverified, and it is not flagged (Q3). *No test.*
- Three colluders of one make can fake a low sun. For a minute that excuses misses on its bearing, in the regions that vehicles carry it to, and their neighbours. *Test:* `test_three_hiders_cannot_fake_a_low_sun`.
- Outages that come every second or so can free a liar for as long as they last, if it or its witnesses are thinned. A broker's outages raised a thinned liar's trust in 0.6.0, which has not been tried again (IC1). *Test:* `test_a_thinned_mover_in_step_with_its_witnesses_is_caught_in_time`.
- A thinned sender that moves a car by 3 m just before its thinned witnesses list it takes up to 7 s (IC1). *Test:* `test_a_thinned_mover_in_step_with_its_witnesses_is_caught_in_time`.
- A thinned hider whose messages keep being lost has no weight, but is flagged late or never. At 15% loss, about half are flagged in 3 s (GW2). *Test:* `tests/fusion/gateway_loss_test.cpp`.
- In a packed yard only 58% of liars are caught in 3 s, since people are nearly always in front of a truck ([the yard](../the-yards-liars.md)). *Test:* `test_nine_in_ten_hiders_in_a_packed_yard_are_caught_in_time`.
- Many hidden trucks in doubtful views are late (G10). After `calibrate`, that is still up to a third, and from a third to nearly all with a real detector's errors. A calibrated make can be accused more often on streets that its recording lacks. Even an exact sensor can hide a person or rider who is far off and was never listed or is moving away, or a near one if it has listed no people at all. One that it had listed is caught late from 29 m if its sensor has slipped a few times, or another vehicle nearby has just lacked something (G19). *Tests:* `test_nine_in_ten_of_a_mixed_fleets_liars_are_caught_in_time`, `test_a_bus_hides_a_truck_behind_a_car_just_ahead`, `test_hidden_trucks_are_caught_in_time`, `test_a_plain_liar_is_caught_in_time`, `test_a_pedestrian_that_is_never_listed`.
- A hider that lists a post of its own in the line of sight, from before a moving person vanishes until a second after, is caught only after the post has gone, and seldom if its sensor ever slips (CJ1). *Test:* `test_a_post_that_the_hider_does_not_go_on_listing_is_no_excuse`.
- A thinned hider begins no run while its leader changes every second, if each change loses a report or it sends at under 7 Hz (XC6). *No test.*
- A new leader lacks the latest votes, so each takeover leaves objects unverified for about 0.2 s. With one after every round, nothing is verified and no liar is flagged. [Saving everything](../a-takeover-after-every-round.md) makes a round 30 times as large. *Test:* `test_a_takeover_after_every_round_changes_nothing`.
- On the floors' seeds, 11 to 14% of witnessed liars are never flagged in three of four generators, and 9 and 22% in mixed fleets. *Test:* `bench/evaluate/floors.toml`.
- While three groups' reports are often, but not always, too late, a thinned hider under 7 Hz that has no sequence numbers can go free, as behind a gateway (KJ4). *No test.*
- Where the liar or its witnesses are slow or thinned, an outage delays a catch by up to 1 s, or 1.7 s if both are (AC3). *Tests:* `AfterFaultsALiarAmongSlowSendersIsCaughtWithinThreeSeconds`, `AddsHalfASecondAtMostAmongThinnedSenders`.
- A neighbour's witnesses convict late or never if its link is slow, as 70 to 150 ms is for slow senders (FC2, YC3). *Test:* `ANeighboursWitnessesConvictOverASlowLink`.
- Colluders that invent many vehicles can go uncaught, though their phantoms are not verified (EH4). *Test:* `test_three_that_invent_a_ring_of_trucks_are_caught_by_four_honest_vehicles`.
- A false height alone is not caught (KV5). *Test:* `AFalseHeightAloneIsCaught`.
- On the first day, a sender of only a position that is not really there is seldom flagged in time. At 5% equipped, 1 of 57 such cars and none of 52 phones were flagged in 3 witnessed seconds, and 28 and 6 of 60 in the end. *No test.*
- A ghost sender is not denied by a roadside sensor whose blind circle is within three of its sigmas. One that lists anything takes 9 s. *No test.*
- A takeover can move an erring vehicle's ratio by a few tenths of a nat, since its tallies are stored to 6%. *No test.*
- With sensors that ever slip, a catch has little slack for a fault (G12). *Test:* `ALiarThatLosesItsLeaderEverySecondIsCaughtWithinThreeSeconds`.
- There, a truck that is left out of one report a second, or of one second in four, mostly goes free. So do [three of the adversary's recipes](../../docs/laboratory.md#evaluating-detection) (G11). *Tests:* `test_the_adversarys_open_recipes`, `test_a_truck_that_is_hidden_once_a_second_by_an_ordinary_sensor`.
- At 1 Hz, a phantom from a sensor that slips is caught by its fourth report, just after 3 s (EC4). One that is sent in a close pair of reports each second takes as long (GJ3). *Tests:* `AfterFaultsALiarAmongSlowSendersIsCaughtWithinThreeSeconds`, `InventsAPersonForUnderThreeSecondsThoughItsSensorSlips`, `NorToInvent`.
- Two or more vehicles that list drivers as pedestrians can teach that people are missed, which frees a phantom person in a street with no real one (KV6). *Test:* `test_vehicles_that_list_drivers_as_pedestrians_free_no_later_phantom`.
- A phantom pedestrian goes unjudged where a real one could be on another level: under a bridge whose deck its sender could see, in a car park with decks, or where every lane queues along a tunnel or viaduct (Q13). *Test:* `test_a_phantom_in_a_queue_along_a_tunnel_is_caught`.
- A person in line with a truck can excuse its hiding, if she covers most of it, witnesses see her, or the make loses things behind people. An honest vehicle sends the same reports (CJ3). *Test:* `test_a_truck_behind_a_person_and_a_hider_that_sees_over_her`.
- A liar that goes on listing an object that has left the view is caught only after 5 to 6 s, since witnesses often lose a real one for 3 s. Its last honest witness sends the same reports (WD3). *Test:* `test_the_last_witness_of_what_others_lose_for_3_s_and_one_that_goes_on_listing_it`.
- If every witness is in the next region, each stall of the radio of over 1.26 s gives a liar 0.3 s (Z6). *Test:* `NorByWitnessesThatAreAllInTheNextRegion`.
- A truck that is called a car is never caught. *Test:* `test_a_truck_that_is_called_a_car`.
- A liar can list two trucks within 1.2 m as one (YJ4). *Test:* `test_a_hider_that_lists_a_tight_queue_as_one_box`.
- In a street with no real person, a phantom one is shown as unverified, and not as refuted. *Test:* `test_one_liars_phantom_is_refuted_in_a_street_with_no_people`.
- Beside a queue of over 20 connected vehicles that face away, an inventor is never caught (LM3). *Test:* `test_an_inventor_beside_a_queue_is_caught`.
- A flagged vehicle's huge boxes free another that hides a truck (LM5). *Test:* `test_a_flagged_vehicles_huge_boxes_excuse_no_other_hider`.
- A hider that claims a range just short of what it hides goes free, unless it is enrolled with a `min_range_m` (AU6). *Test:* `test_a_hider_that_shortens_its_range_is_caught`.
- The inventor of a small walking thing goes free if it gives it no class (AU7). *Test:* `test_the_inventor_of_a_walking_thing_of_no_class_is_caught`.
- A vehicle that lists a truck as a car with no size goes free (AU14). *Test:* `test_a_vehicle_that_lists_a_truck_as_a_car_with_no_size_is_caught`.
- While an overloaded node dropped 41% of its reports, a thinned hider was down-weighted only after 21 s, and had weight in a fifth of its scenes (LM11). *No test.*
- Where a road with a `layer` and no bridge shares a node with a side street, the two count as stacked, and a hider or inventor goes free (WK4). *Test:* `test_a_liar_is_caught_where_a_road_with_a_layer_shares_a_node_with_another`.

## Clear ground

- What only an unbound sender reports casts no shadow if it is outside every scene that is asked for ground (GP3). *No test.*
- In mixed fleets, only 58 to 79% of the ground that two witnesses see well is clear, and about 35% in the yard or with research-grade detectors. The aim is 80%. With echoing positions, 0.135% of people stand on clear ground ([figures](../../docs/detection.md#clear-ground)). *No test.*
- Where nothing is in view that others see, an undeclared fog or a make's blindness to people can't be known, and the stated range is believed up to 42 m. What a region has learnt of makes for this is lost in a takeover. *No test.*

## Gateways

- A part that the next list overtakes is dropped, and its sender may be flagged (CN3). *Test:* `OneThatTheNextListOvertakesIsPassedOn`.
- A roadside unit whose poles are over 300 m apart seems to leap, and loses its weight (FX4). *No test.*
- One gateway's partial list voids another's whole one (CN6). *Test:* `AWholeListCountsThoughAnotherGatewayHasSentAPartOfIt`.
- In a city that has only gateways, a leader with under three senders withholds its scenes if its clock is wrong by under 300 ms, or the gateway has under three senders in all (GD2). *Test:* `test_a_small_error_of_its_leaders_clock_stops_no_road_with_one_sender`.
- A GeoNetworking header's heading can't be checked until its sender has moved. It is believed meanwhile, unless it is exactly 0. *No test.*
- Two gateways with different keys both send to one roadside unit on another machine (GA17). *Test:* `test_one_of_two_gateways_sends_to_a_roadside_unit_on_another_machine`.
- The members of a VAM's cluster are not shown. A sender that is silent for seconds, as a standing person's phone may be, is shown only part of the time. *No test.*
- Forgeries that come through an honest roadside unit, or fill the kernel's buffer, make a gateway lose messages. Scenes are then marked truncated (CK3). *Test:* `LosesNoHonestMessageToForgeriesThatComeThroughItsUnit`.
- A gateway with no senders and a wrong clock publishes nothing, unless it is fast and at least two nodes lead its roads. It calls itself unhealthy, which is all that its test asks (GW1). *Test:* `tests/live/test_gateway_clock.py`.
- For a second after a gateway starts, signed senders count as unbound. Under the pilot's load some are dropped, and scenes are marked (CK4). *Test:* `TakesAllOfItsOwnSendersBeforeTheirCertificatesCome`.
- An unbound sender's phantom is never refuted, so a revoked inventor gets its own back into every CPM under a new station id (AU8). *No test.*
- One sender with no key can fill a region's room for unbound objects with 256 false ones. Every scene is then marked truncated, and lacks other unbound senders' real objects (AU9). *No test.*
- A healthy gateway may never publish a road that another crosses at its middle, nor mark that road's scenes for what it drops (CN4). *No test.*
- A real person who is refuted, as behind a screen that the map lacks, is left out of published CPMs with no sign (AU11). *No test.*
- A CPM that is made from a truncated scene reads as whole (AU10). *No test.*
- After a gateway stalls, or its buffer loses a part of a list, a few scenes lack listed objects and are not marked (CN7). *No test.*
- If some senders leave before a gateway's clock is mended, it can go on publishing only expired scenes, and calls itself healthy (CN10). *No test.*
- If a look-up fails as a gateway takes up new files, it does not try them again, and keeps the old ones. It shows the trouble (DS5). *No test.*
- A roadside unit's name is looked up once. At a new address it gets no scenes, with no trouble shown, and a name that is gone keeps the gateway from starting (DS9). *No test.*
- A gateway that publishes CPMs aborts if its clock and its node's are before 2004 (CN14). *No test.*
- In a queue of vehicles, a healthy gateway can give the last ones' topics no scenes, on a link that is under half used (CN11). *No test.*
- By reading, `bind` can write a file over the 384 MiB that its gateway reads. 11.8 million pseudonyms fit (CN13). *No test.*
- A gateway calls itself healthy though the kernel refuses every scene for a roadside unit (WK8). *No test.*
- A gateway with an old map publishes nothing for a renamed road, and calls itself healthy (WK9). *No test.*
- A gateway takes a multicast address to `listen` on, never joins the group, and calls itself healthy (WK10). *No test.*
- Run again by root, `gateways add` leaves files that the gateway's own user can't read (WK13). *No test.*

## Overload and narrow links

- At four times its capacity, a node's rounds save 4.3 times as much as at capacity (Z11). *Tests:* `AndSoItDoesAtFourTimes`, `IsNoMoreOnANodeThatServesNoMoreReports`.
- A node that can't judge each of its vehicles once a second gives an eighth to a half of its peak of fresh scenes and misses liars, and a vehicle can wait over 2 s. In a dense crowd that begins at three to four times its capacity ([Z11](../shown-turns-and-located-drops.md)). *Tests:* `AndSoItDoesAtFourTimes`, `IsNoMoreOnANodeThatServesNoMoreReports`.
- One region serves under 800 vehicles of a packed yard, however many cores it has, and a takeover with 500 can leave a gap of 0.9 s ([crowds](../crowds.md)). *No test.*
- A node writes a quarter more than in 0.7.0 on 8 nodes, and about twice as much on 120 or in the port. A report takes up to a tenth more CPU. *No test.*
- Twelve two-core nodes [don't hold the port](../../docs/figures.md#the-port). Gaps reach 13 s, nearly all scenes are marked truncated, and liars are late. It is worse than in 0.7.0. *No test.*
- On 8 nodes, a dead node's regions go to lanes that are already busy. For three seconds, the pilot's busiest junction can then lose up to a tenth of its fresh scenes ([the runs](../the-panel-and-the-causes-beside-0.7.0.md#five-more-seeds-no-regression)). *No test.*
- A move of leadership for load waits at most 4 s for suspects, and not at all in overload, so it can delay a flag past 3 s. It can also lose a scene or two (CK2). *Test:* `NoneOfSeveralSuspectsInARowMeetsAMove`.
- On a backhaul with 1.5 to 2.5 times its usual bandwidth, about one loss of a zone in 1,000 leaves a gap of over 500 ms ([doubts](../doubts-on-a-thin-backhaul.md)). *Test:* `ALeaderThatIsLostWhileCommitsAreSlowIsReplacedInTime`.
- On a narrow backhaul a member can take minutes to fetch megabytes, and two that fetch at once can disturb scenes for seconds (SA9). *Tests:* `LeaveTheLineToTheScenesToo`, `NorDoesOneOfLargeRegionsThroughLongBuffers`.
- A departed vehicle keeps about 170 bytes of a node's heap, but a node's resident memory drifts back to its peak. After 160,000 came and went in 14 minutes, that was 1.9 KB for each, until a restart (Z16). The test of this, which needs `HARBORLINE_SLOW`, fails in two runs of three. *No test.*
- One vehicle that lists 255 huge boxes and 255 narrow ones by turns stops most of its region's fresh scenes, also after its flag (LM7). *No test.*

## Recordings and other tools

- `vehicles` leaves out those on trial, and shows a sender whose reports are all late only with a reviewer's key (UP3). *No test.*
- `events` exits with 2 if it is started while no node answers, and sends no `weight_lost` for a vehicle that is put on trial. Each was seen once. *No test.*
- `prove` has not been seen to pass a simulated make. It refused a broken one, and asked for 26 more hours of a production-grade one. It can fit one sample twice ([the runs](prove-on-simulated-makes.md), TA1). *No test.*
- A radio path that gets slower and also loses over 7% can pass for a full cell for 90 s. The library then asks for as few as two scenes a second (VA7). *Test:* `NorDoesOneThatAlsoLosesMuch`.
- A few vehicles of a live `fleet` can send other reports than `simulate` writes for the same seed, so `check --reports` can name objects as missing that were never sent. That was 2 of 87, on a map with added roads. *No test.*
- Before Linux 6.15, a node's feed can stay silent for seconds after a cut has healed. If its region changes leader meanwhile, `drive`'s log lacks those scenes. `drive` says so and exits with 1 (FL4). *Test:* `test_the_feed_resumes_whole_after_a_cut_that_took_four_retransmissions`.
- `diagnose` names a few sound vehicles: 2 of 137 in 30 s of the mixed fleet, and 4 of 80 beside 40 that give their bumpers for their centres. *No test.*
- With a fifth of vehicles equipped, `vehicles` misses about half of the partly blind sensors, and a third of the turned ones. *No test.*
- One event that a webhook always refuses holds up all later ones. The state of `events` keeps a line for each vehicle that left while it had no weight. An erasure misses a waiting decision on another vehicle whose reason names it ([the reading](../a-fourth-reading-of-the-changed-tests.md#the-new-code)). *No test.*
- If few of a make's enrolled vehicles drive, a restart of the nodes ends its alarm until more are flagged. *No test.*
- The warning of stranded vehicles goes by their last enrolment or rekeying, and ignores those from before a restore. *No test.*
- A node's address that is padded with zeros is read as octal, so `192.0.2.010` is 192.0.2.8 (WK11). *Test:* `test_init_refuses_an_address_that_is_padded_with_zeros`.
- `diagnose` finds no fault, or the wrong one, in a sender that is flagged for giving velocities in each object's own frame (WK6). *Test:* `test_diagnose_names_velocities_that_are_in_each_objects_own_frame`.
- `backup` needs nearly five times the backup's size in memory (OP10). *No test.*
- A vehicle that reports quickly can get half as many scenes again as its `limit_rate` allows (CN15). *No test.*
- `nodes replace NAME HOST` resets the node's two ports to 7400 and 8400, and does not say so (WK12). *No test.*
- `restore` advises `harborline up` even for nodes on other machines, which `up` refuses (WK15). *No test.*
- `init` takes a metrics port that is the node's own port, and the node then serves no `/metrics` or `/health` (WK16). *Test:* `test_init_refuses_a_metrics_port_that_is_the_nodes_own`.

## Seen, and not traced

- In nine campaigns of `bench.promises`, an honest car was flagged (`takeovers`, seed 8801), a liar was free for 3.4 s (`restore`, seed 8802), and eight verified objects seemed to lack witnesses (`disks`, seed 8802). The machine was very busy. *No test.*
- An upgrade that stopped the cluster once left 98.6% of the next scenes fresh, where its test demands 99%. The machine's load was 90, and the logs were not kept. *No test.*
- On 8 nodes, some runs of the pilot lose up to 5% of the fresh scenes at its busiest junction. 0.6.0 does so too, though less often. One such run of three also broke promise 5 with a late liar, and another accused one honest vehicle. *No test.*
- In campaigns of mixed faults, a takeover now and then lowers an object's belief, and among thinned senders a liar has twice kept its weight for too long, once for 6 s. *No test.*
- Among slow senders, a truck changed its id in two takeovers. One steady lie twice raised two flags, and colluders' trust once rose at 10% loss. *No test.*
- In the fault simulator, a takeover lost a truck's belief on four seeds, and an honest car was flagged on two. Neither has come again in 3,500 new seeds. Among slow senders, two seeds in 4,000 showed a truck 4.5 m out, unverified and in a truncated scene. *No test.*
- If all nodes restart while a vehicle's clock is 200 to 450 ms slow, about one run in 2,000 briefly showed an object 3 m ahead. A staged case is mended, but 6,000 runs before that did not show it. *No test.*
- Among twenty live tests at once, `drive`'s log once lacked 3.8 s under random faults, and a crowd once got 79% fresh scenes with its leader and both fronts paused. Neither was traced or has been repeated. *No test.*
- Once, some reports went unanswered after `nodes replace`. It has never been repeated (G13). *No test.*
- On a very busy machine, two runs with a crowd did not recover within 5 s of their faults, and a rolling upgrade in one of them never finished ([the check](../independent-check-0.6.md)). *No test.*
- On a very busy machine, two of seven rolling restarts each cost about 2% of the fresh scenes of five seconds. That was not traced. *No test.*
- Once in 1,000 simulated runs, a vehicle had no weight for over 5 s after its backhaul was choked to 7%. It was not traced, and has not been repeated. *No test.*
- In the fault simulator, seed 5520232 once left a liar uncaught after a restart by a majority. It passes since the records changed, and was not traced. *No test.*
- In the fault simulator, one blackout left vehicles unserved for 10 s though every region had a leader. At three times a leader's capacity, its followers sometimes depose it, which costs half of the fresh scenes. *No test.*
- Three cases that earlier judges passed are expected to fail (G15). *Tests:* `test_an_inventor_cannot_write_its_own_excuse`, `TimesAHiderByHowGoodTheOpenViewsAre`, `ACarThatEveryVehicleKeepsLosingMayBeLostForLonger`.
- In [the last check](../the-last-independent-check.md#once-more-on-the-last-code), overlapping faults got two honest vehicles flagged, a liar kept its weight between two restarts, and another's trust rose during its lie. *No test.*
