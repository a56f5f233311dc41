# An independent check of the gateway and the store

The log of deltas, parked dossiers on disk, the removal of stand-ins, rolling upgrades and the gateway all came at once. Somebody who wrote none of them
recorded what clients sent and got under faults, and judged the record with a program that shares no code with the product. That program is not in the project.

## What was checked

| page | promises held against the record |
| --- | --- |
| promises, 1 | A vehicle's frames rise. One number names one scene. A deposed leader's scenes are degraded within 250 ms |
| promises, 2 | One version has one trust. No version falls, or is used a second after it was replaced. No weight 300 ms after a flag. No trust rises in a steady lie. No flag, hold or decision is lost, and no dossier is older than a scene showed |
| promises, 3 | Nothing is decided by one vehicle, two, or one group, or in a degraded scene. An answered report's object is in every unmarked scene that covers it. No phantom is verified |
| promises, 4 | No scene is fresh after 150 ms, or misdated |
| promises, 5 | No honest vehicle is accused. A liar keeps its weight for at most 3.8 judged seconds, which allows for one outage |
| replication, store | Old, blank and damaged disks catch up. Beliefs and ids are inherited. A parked dossier comes back as it was. When the faults end, all are served and judged, with no alarm |
| upgrading | The steps work under load and faults, with half the nodes going back once |
| identity | All pseudonyms, and two gateways, make one vehicle. Unbound senders verify nothing, and what they list is shown |
| standard messages | Published frames rise. None is degraded, has a field for vehicles or trust, or passes for fresh for over 150 ms. A gateway's loss frames no thinned sender |

Not checked: signatures, certificates, revocation and TLS; Orange's JSON; CPMs going out; overload; and real sensors' errors.

## Method

Each run is 130 s on six or nine nodes in three zones, with two gateways and a mosquitto, each in a network namespace of its own. Six convoys have 102 liars in turn, which park and come back.
Two convoys and parts of two more send only CPMs and SDSMs, by UDP or MQTT, and a CPM's station id changes every 1.3 s. Six senders are unbound, and 450 visitors fill `parked.db`.
That is 450 reports a second, so the load is light. An operator decides a flag every second.

Faults came singly or two at a time: kills, pauses, cuts, loss, delay and wrong clocks, for nodes, zones, gateways and the broker; new maps and drains; old, blank, damaged, full, slow and failing disks; and a `parked.db` that is missing or old.
A power cut undid some or all sectors of each write that had not been synced. It undid no change to a folder or to a file's length.

| in 13 runs | |
| --- | --- |
| faults drawn (one on a disk is skipped while another disk is bad) | 783 |
| reports; scenes read by vehicles; scenes from the broker | 754,000; 522,000; 342,000 |
| flags; decisions | 1,208; 958 |
| unsynced writes undone | 220 |
| rolling upgrades | 4 |

A clean record was doctored in 49 ways, and the checker named 47. The other two doctorings fell on a liar whose flag the operator later cleared, and so were no breach. With the feed cut before that, it named both.

## Findings

No frame fell, no flag, decision or dossier was lost, no phantom was verified, and no honest vehicle was accused.

| breach | how it showed | now |
| --- | --- | --- |
| A gateway whose clock stepped forward gave scenes a `late_after` up to an hour ahead | 115 scenes. A paused broker then delivered 2 s old ones as fresh | Mended. None in 20 later faults of a gateway's clock |
| One flipped bit in a running leader's `parked.db` kept it from sending any whole copy, in silence | With 32,000 parked, a blank member was still recovering after 20 s. With no flip it recovered | Mended: that disk fails and is set aside |
| A node that restarted on a full disk could not open `parked.db`, so `vouch` refused | 0.5.0 served again, with the flag | Mended |
| One unreadable value of a release set aside the whole store of each member | By reading. 0.5.0 stopped only its region | Mended |
| A gateway with no senders and a clock 1 s fast publishes nothing, and is "healthy" (GW1) | `tests/live/test_gateway_clock.py` | It now calls itself unhealthy, and still publishes nothing |

Eight liars kept their weight for over 3.8 judged seconds, and five of them ended a 6 s lie unflagged. Five of the eight were thinned and met outages, which is a known bug. The other three were not thinned, and began to lie during two faults at once.
Their hidden truck stayed unverified for 5 to 6 s before three witnesses, so the judge was waiting for missing witnesses. Vehicles nearby had just parked, which fits YC2, but that was not traced, and 18 staged outages did not repeat it.

With one fault at a time on a gateway, a node or a zone, the longest gap at the broker was 494 ms. In a run that also set gateways' clocks wrong, one kill cost 978 ms.

A cluster of 0.5.0 was killed with 80 dossiers and 456 pairs, once held and once parked. All read the same after the migration, but for the coarser steps of places and alignment.

One lead was not tried. A gateway refuses older bindings only while it runs, so a machine that is restored from a backup would take a withdrawn pseudonym again.

## Wrong guesses

- A gateway with no senders was expected to keep a wrong `late_after` for ever. It publishes nothing, which is GW1.
- Four unmarked scenes seemed to lack a cyclist. The busy recorder had sent its report 20 ms late, so the cyclist was 300 ms old and had lapsed. The checker now counts from the report's date.
- The first upgrade seemed to leave nobody with weight. The recorder spoke only format 5, so its feed rightly ended, and that run checked trust for only 38 s.

## The second reading of changed tests

57 files of tests, models and the fault simulator had changed. Most follow a renaming or a removed feature, and are as strict or stricter.

| looser | what restores it |
| --- | --- |
| Three migrations in `store_test.cpp` were compared with their own converter | `tests/live/kept_records.py` holds every dossier and flag of four kept directories to what 0.5.0 read |
| `upgrade_test.cpp` no longer shows that an unreadable value stops only its region | The store does so again. A test of that is still owed |
| The test of slow senders after a cut passed even if they were never served again | It now demands all ten walkers after each cut |
| The test of a sleeping leader no longer let the lone member wake first | It now tries both orders |
| WD2's test was removed, though its very case still fails | It is back, in `test_silent_accomplices.py` |

`supervised.py` gave each node a session of its own after a failed run. That is sound: no limit changed, and systemd and `up` do the same.
`WorkingStateThatIsOlderThanTheRecordIsPassedOver` can no longer fail, since dossiers have left the working table.
