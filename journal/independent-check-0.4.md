# An independent check of 0.4.0

The check was made by a model that wrote none of the product. It listed the promises, reviewed the tests that changed since 0.3.0,
and checked what clients sent and got back on separate machines.

## What is promised, and what checks the record

Names are checks in `tests/live/promises.py` and `continuity.py`. Those marked * were missing and are new.

| promise | source | check |
| --- | --- | --- |
| A vehicle's frames rise, across its client's restart too, and stay under 2^53 | 1, R4 | `frames_rise_for_each_vehicle` |
| A segment's frames rise, and one number names one scene | 1, R4 | `frames_rise_in_each_segment`, `one_number_names_one_scene` |
| A deposed leader's scenes are degraded within 250 ms | R2 | `no_deposed_leader_is_trusted`* |
| What is degraded on the feed is so for the vehicle, and gives no weight | R2 | `one_number_names_one_scene`*, `thin_cover_is_unverified` |
| A dossier is never forked or reset, and its version never falls | 2, R1, R12 | `a_dossier_has_one_history`, `versions_never_fall` |
| A flag outlasts every fault, and caps trust at 0.25* everywhere within 300 ms | 2, R8 | `no_old_weight_after_a_flag`, and `flags list` afterwards |
| A held flag stays held | R8 | `a_held_flag_stays_held`* |
| Only evidence raises trust, and beliefs outlast a takeover | 2, R1, R8 | `trust_rises_only_as_it_is_earned`, `every_belief_is_inherited` |
| Thin cover is unverified, and nothing is dropped unmarked | 3, R7 | `thin_cover_is_unverified`, `no_object_is_dropped`, `no_tracer_is_dropped` |
| A vehicle is judged by two others, outside its group | R5 | `nobody_is_judged_by_its_own_group`* |
| A late scene is stale, and every report is accounted for | 4, R3 | `no_late_scene_is_fresh`, `every_report_is_accounted_for` |
| No wrong clock or slow network moves a scene's time | R11, R15 | `scenes_are_dated_rightly`* |
| Liars are caught in 3 s, and honest vehicles are left alone | 5 | `liars_are_caught`, `honest_vehicles_are_left_alone` |
| One absent node needs no operator, with one old or blank disk | R10 | each vehicle's longest gap in fresh scenes and in weight |

`drive` drops a scene whose number is not above the last, so `frames_rise_in_each_segment` can hardly fail on its log. That is why
deposed leaders are now checked in the deliveries. R6, R9, R13 and R14 concern hostile input, which these runs did not send. No run
was long enough to work a flag off.

## The tests that changed

| test | verdict |
| --- | --- |
| live tests that kill every process | Unchanged. The simulator's kill keeps working state, and must |
| the store's sweep of damaged bytes | It had been deleted. Restored, over every file of the new format |
| the simulator's "synced on two disks" | Too weak once a quorum is three. It now asks for the quorum |
| a power cut during a replacement | It covered three members only. Added for five, with one absent or blank |
| a blank spare's 300 ms | It had become 3.3 s, which is right for a standby. Added again for an active member |
| `test_upgrade`, and the power cut of `test_absent_node` | Their records were not checked against the promises. Now they are |
| three recovery tests that name another leader, or any | As strict: the limit on the time to serve is the same |
| the limits of 0e436c1 and f1a5ef8 | The 250 ms is back beside the 350, and the 10 s is back. A sweep of stalls keeps 16 s, since its last takeover may start the 15 s calm |
| lone followers, `tests/fusion`'s ports, the client's restart, flag events, `check`'s promises | As strict |
| the referee's excuse for a truck that left the segment | Accepted: other segments still check it |
| the excuse for lost working state | **Wider than R1.** Two power cuts suffice if the third holder is down or stalled (2 seeds in 1,000). R10 forces that, since it looks like three cuts with one node left off. A new test shows that two alone lose nothing |
| `spec/register.pml` | A new protocol, with smaller bounds: two takeovers and three restarts, where the old had three and four |
| `runs_test` | It had been deleted, and six of its nine cases failed. Eight are back. **Looser:** a vanishing pedestrian has 5 s, not 3, and the car that every vehicle keeps losing is gone |
| `scripted_liars` | Stricter for plain liars. **Looser, and not confirmed:** flooding, hopping and hidden-pedestrian liars no longer have to be caught |

A second model, which wrote none of these changes, reviewed those that came later.

| test | verdict |
| --- | --- |
| `assert_marks_end` | **Was looser.** 07dd6ad raised 0.1% of calm scenes to 1%, and to 10% with handovers. The 0.1% is back |
| the 16 s in the sweep of stalls | **Was looser**, and needlessly: the slowest case takes 4.6 s. The 10 s is back. Ten stalls of 160 ms still cost ten takeovers, where they cost two before f1a5ef8. That is the price of meeting the deadline when a leader dies |
| the 250 ms of 0e436c1 | Restored in full, with no other condition |
| the wrong clock's `>= 0.8` (a13a212) | As strict: a trust that is shown as 0.8 is at least that. The test also gained a limit of 0.9 after the first second |
| 16 pairs in place of 20 (a13a212) | As strict: it is still exact, and a vehicle's own body is no pair |
| the referee's departed truck (d50f46d) | As strict in practice: 600 seeds check 2,191 inherited beliefs with it and without it |
| `same_reports_test` | New, and never changed. It allows one report of delay for each takeover and two for each crash, and they add up. Repeated takeovers use up to 4 of those, and crashes 6 |

Not reviewed line by line: the tests of calibration, the console, the wire, enrolment and operators, and `test_flag_review`, which is new.

## The runs

Each pass ran five clusters of nine one-core machines at once, each with a four-core machine for `drive`, at an MTU of 1,500. Four played
16 platoons with tracers for 120 s: 103 vehicles, 32 liars, 29 regions and a handoff every 17 s. The fifth played the 300-vehicle intersection
for 75 s. A pass is 707,030 reports. Power loss drops unsynced writes.

| cluster | faults |
| --- | --- |
| calm | none |
| power | single nodes, one of them silently; an old disk; a blank one; a kill, and restarts of others 10 and 15 s later; all nodes three times, twice with one left off and another's disk old or blank |
| network | one node cut off, both ways and each way; splits in two and three; 10% loss; 60 to 100 ms of delay with reordering; 400 ms from the vehicles; one slow node; a slow disk |
| clocks | two nodes 0.35 s fast; ten vehicles stepping back 0.3 s; from the second pass, a power cut to all; every client restarted twice, inside partitions that left no quorum |
| crowd | the first leader's power, a partition and a pause; all nodes, with one left off |

| | first pass | second | third |
| --- | --- | --- | --- |
| commit | 49b7435 | e6a0c2a | 18fcb36 |
| flags lost; frames that fell for a vehicle; late scenes given as fresh | 0 | 0 | 0 |
| longest time without weight, for a power cut of 3 s to all nodes | 4.1 s | 4.0 s | 4.1 s |
| the same, for a kill and later restarts | under 0.5 s | 0.54 s | under 0.5 s |
| beliefs lost in a takeover | 1 of 8,248 | 0 of 8,994 | 0 of 8,301 |
| scenes truncated in the calm cluster | 0.07% | 0.19% | 0.07% |
| the crowd's slowest phantom | 3.6 s | 3.4 s | 4.5 s |

No honest vehicle of a platoon was blamed, and no liar there had weight for 3 witnessed seconds. Some were never caught, since an outage
or the end of the recording cut their lie short. The passes cost 13.8 core-hours.

## What they found

| finding | state |
| --- | --- |
| After an outage, on one machine, a vehicle was flagged with no witnesses | Fixed |
| After an outage, an object had 7 witnesses where 5 were possible | Fixed. Not seen after the first pass |
| Under 10% loss, one belief was back at the prior after a takeover | [A likely cause](inheriting-beliefs.md#when-the-clocks-are-sure) is fixed |
| A node that is 0.35 s fast, and has just restarted or regained a quorum, dates fresh scenes up to 0.36 s ahead for about 0.3 s. Those seen were truncated, and not degraded. As a stand-in it misdates degraded scenes throughout | [Fixed](time-of-day.md#a-clock-in-doubt) in the simulator |
| In the second pass, when 400 ms of delay suddenly hit every report, verified trucks were up to 4 m behind, and doubled, for about a second in unmarked scenes. The vehicles got those as stale | Reproduced with a node 80 ms fast, and fixed with the last |
| With no fault, over 0.1% of scenes can be truncated. Beyond the 21 of the cold start, most came with changes of leader | [Fewer now](when-a-scene-is-whole.md#marks-with-no-fault) |
| In the crowd, one of 16 promised liars took over 3 s, and one honest vehicle of 270 was flagged before any fault | **Open** |

The machines' own clocks were 50 to 100 ms from the vehicles', by the nodes' estimates. So `scenes_are_dated_rightly` also failed, by
at most 90 ms, for the first frames after each start, and after a slow network. Tracers that seemed to be missing in the clocks' cluster were, in
the case that was traced, in misdated scenes outside the check's window. Each restart of `drive` begins a new log, which may follow a lower stand-in
than the last did. No vehicle was given such a frame.

## A check after the last fixes

A third model, which wrote none of the product, repeated the check. It used the checks above, `harborline check`, and a new checker that
shares no code with them. That one also compares every car and truck in every scene with its true place at the scene's time. It found nine kinds of breach
in a log that had been damaged on purpose, and none in the original.

Each run had nine one-core machines and a four-core one for `drive`, at an MTU of 1,500. Clocks were set to within 4 ms, and then made wrong where stated.
Twenty platoons drove at 15 m/s for 120 s, with 127 vehicles and 40 liars. The crowd is the 300-vehicle intersection for 75 s. The seven runs sent 1,139,378 reports and
cost 5.7 core-hours. That includes two more that were discarded: disks were wiped while some nodes still ran, so the last run's flags came back, and `status` raised its alarm.

| run | commit | faults | objects over 1 m out in unmarked scenes |
| --- | --- | --- | --- |
| power | a939c2b | single nodes, one silently; a kill, and each other node restarted from 10 s later; an old disk; a blank one; all nodes three times with one left off, twice with an old or blank disk too | 0 of 1,438,260 |
| network | a939c2b | one node cut off, both ways and each way; splits in two and three; pauses of one and of all; 10% loss, with a power cut in it; 400 ms of uplink delay | 0 of 1,025,292 |
| crowd | ed4b578 | one node's power; a split; a pause of all; all nodes' power, with one left off | not measured |
| fast clocks | 4347db1 | two nodes 0.35 s fast and one 80 ms; restarts; 400 ms of uplink delay four times, once with a restart in it | **794** of 1,307,271 |
| restarts in a delay | ed4b578 | the same clocks; five delays with a restart in each, three of them of a fast node | **4,475** of 1,041,787 |
| the same, after the fix | 7814aa9 | the same | 0 of 1,014,304 |
| slow clocks | 012537d | two nodes 0.35 s slow; a delay; a restart; two delays with a restart in each; a split, a pause, loss, and all nodes' power | **2,201** of 1,124,562 |

In every run no frame fell, no flag was lost, no dossier forked, nothing thinly covered was verified, and no scene over 150 ms late was fresh.
A power cut of 2 s to all nodes cost at most 3.2 s of weight, and 4.6 s of fresh scenes where clocks were wrong. No honest vehicle of a platoon was blamed.

| finding | state |
| --- | --- |
| A fast node that restarts, and a sudden delay, each alone | Fixed: unmarked scenes were dated within 4 ms, with nothing 1 m out. Truncated scenes still had unverified copies 6.5 m out after a power cut, until 7814aa9 |
| A fast node that restarts during the delay takes the delay for its clock's error. When the delay ended, unmarked scenes had verified trucks 3 m behind, and doubled ones, for 0.6 s | Fixed in 7814aa9. The worst error is now 0.53 m, and scenes stay stale 1.5 s longer |
| A **slow** node that restarts during the delay looks right. Unmarked scenes had verified objects up to 5.7 m out, and ten answers reached vehicles as fresh though dated up to 0.35 s early | **Open** at 012537d. Four refuted copies from that time also failed `every_belief_is_inherited`, which was not traced |
| In five of 240 lies, the liar had weight for 3.1 witnessed seconds, all during a delay of 400 ms. A phantom takes 2.7 s with no fault | **Open**: there is little slack. Four more were never caught, since an outage cut their lie short |
| In the crowd, all 14 promised liars were caught in 3 s. One honest vehicle of 270 was flagged and held | The same happens in `replay`, with no fault |
| `harborline check` calls promise 3 broken, for 3 to 5 objects, when a fast node starts cold. The tracers' check does likewise | In the cases traced, the scenes were stale and dated 0.35 s ahead. Both checks trust a stale scene's date |
| `test_rules_trust.py` fails four cases. An even split flags one whole side, and five witnesses don't refute two liars' phantom | **Open** at 7814aa9. They pass before bd8c768 |

| test | verdict |
| --- | --- |
| the ledger's 40 ms for a view whose dossier left and returned | Accepted. It is the product's own wait, 13,500 seeds never used it, and the planted old stamp is still found, at seed 14 |
| 200 ms more for a scene's time in bad weather | A new rule, so nothing is looser than before. It is wider than its reason, since it covers the whole seed and early dates as well as late. The worst of 2,552 such seeds was 55 ms |
| objects at the prior in truncated scenes may be anywhere | A new rule too, and 10,380 seeds never needed the excuse. **Its 7 m is too wide** to see the faults above, and random faults never delay the uplink alone |
| the referee's belief through a region (2b06188, 4a632b5) | As strict: a leader that forgets its tracks fails 213 of 300 seeds with it and without it |
| `admission_test`'s `kWeightless` | The assertion is as exact, but **nothing tests that the verdict takes the weight away**. With that line removed, the tests of regions and fusion pass, and a backdater has a trust of 0.9. The product is right |
| `scripted_liars`, 90% of 150 trucks | **Looser.** On the same 152 lies, fdd1628 catches 145 and d2f0db6 catches 141, so the larger sample is not the cause. The new judge fails the old test, at 35 of 40. Three more scripts must be caught, which is stricter |
| `tests/calibrate` | **Looser.** It passes if a hider's limit is never lengthened, since that half of a test was deleted. So was the check that a poorer view takes longer |
