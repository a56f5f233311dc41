# The independent check after the rows

A tester who wrote none of the code checked bc8e2ac6, the first build with rows, probation and format 6. It recorded what vehicles and operators sent and got back while real nodes failed, and held that against the promises.
The campaign and its checker share no logic with the product, and are not in this repository. The machine's load was 50 to 120 on 32 cores, so lateness was counted and not chased.

## What was checked

| promise | source | rule on the record |
| --- | --- | --- |
| frames only rise, and one number names one scene | the brief | every scene that a vehicle read, through vouches, restores and upgrades |
| a late scene is never fresh | the brief | its age on the client's clock |
| nothing is verified by too few, or dropped unmarked | the brief | every scene against the ground truth |
| no failure clears a flag or raises trust | the brief | every stamp in the feed, and every `dossier` and `flags list` |
| no fault gets an honest vehicle flagged | promises.md | every flag |
| a flag is lost only if every copy of its row is lost or away | the runbook | the same rules, except for flags and decisions made where only missing disks saw them |
| a confirmed decision is listed and audited once, and merges back with its disk | architecture.md | each decision's reason, in every later list and in the last `audit` |
| a hold or confirmation beats a clear that did not see it | architecture.md | two reviewers decide one flag on the two sides of a cut, also after a vouch across it |
| a restore brings later flags from the directory, and puts all on probation | backup.md | no weight in its first 4.5 s, and none for a liar |
| probation is never above what the lost dossier could have been | architecture.md | a twin run with the same reports and no fault, whose liars lie in short bursts |
| an erased name is on no node | privacy.md | a search of the listings and the nodes' files, which can't see into coded logs |
| 0.7.0 upgrades while it serves, with a way back | upgrading.md | forward, back, forward and `upgrade`, with faults at once |

Decisions and lists came from reviewers' directories, which keep no rows and so can hide no loss.

## Counts

25 campaigns on 3 to 9 nodes had 1,278,124 reports, 1,168,679 scenes and 393 faults. Among those were 34 vouches, 19 restores and three upgrades there and back. Up to four disks were old at once, and up to seven nodes lost.
There were 1,202 flags, 1,227 accepted decisions and 1,940 lists. 537 scenes were marked stale.

No frame fell or named two scenes, no late scene was fresh, no honest vehicle was flagged, and no node crashed. No flag or decision was lost beyond the stated limits.
124 of 1,276 liars were never down-weighted. 51 of those were the twins' burst liars. None of the others had both weight and witnesses for longer than is allowed.
That rule can't see a liar while all are on probation, when nobody has weight.

The checker named 62 of 62 breaches that were planted in a clean record. It also named the real loss when the directory's `rows` was deleted before a restore.

## Breaches

**1. A liar on probation keeps weight after its twin is flagged. This is open.** The second slow sum stops at 1, and caps trust at 1 / (1 + sum). That is 0.5, which is still weight, and the lost dossier would have been flagged there.
Among restores, 4 and 3 of 15 burst liars were above their twins in two runs, for up to 19 s or until the run ended. Some of that is rounds that an outage delayed, so it was staged with no outage.
With a lost slow sum of 0.98, and a truck hidden for 0.7 s in every 10 s, the twin is flagged at 10 s. The other still has 0.5 at 140 s. With bursts of 1 s it has weight for 50 s.
The twin tests missed it, since none of their twins is ever flagged. `NearlyFlaggedTwinTest` is its expected failure.

It was not mended, since each remedy costs honest vehicles weight, and that has to be measured. If the sum may pass 1 and keeps the vehicle on probation meanwhile, an honest lapse costs seconds, but a liar that stops has weight before its twin.
To match the twin, a lapse early in a probation would have to cost the ten minutes of a working-off.

**2. `flags list` left out open flags, and exited with 0. This is mended.** It happened at 2 of 19 restores. The command read the rows first, from nodes that were still down, and then waited for the regions.
So it lacked each flag that has only a row. Any start after a vouch or a restore could do that, and `audit` reads the same way. It now reads both again if no node answered at first. `test_list_while_starting.py` failed before.
If only some nodes answer at first, it still has only their rows.

## Seen, and within the stated limits

- A liar that was flagged behind a cut had a trust of 0.5 for 6 s after a vouch, until a node with its row returned. On three nodes, a clear that only two wiped disks had was lost.
- With three or four old disks, versions fell for a moment, and a liar with no flag yet went from 0.5 to 0.9 for a frame before its probation.
- After a vouch across a cut, unmarked scenes lacked the other side's objects. A flag that was confirmed before the cut, and again during it, ends as cleared if the other side clears it.
- A flag that has only a row leaves `flags list` once it is cleared. The `audit` keeps the clearance.
- A vehicle with no witnesses stays on probation, as 11 did after each vouch or restore.
- One `vouch` exited with 1, with seven of nine nodes dead. Some region probably had no member left.

Two alarms were the checker's own fault. It took a newcomer's trust after a clear for weight too soon, and it gave `erase` 6 s where the default is 30.

## The scripts of earlier bugs

140 of 149 passed. None of the rest showed a fault that could be traced to the product.

| script | why it did not pass |
| --- | --- |
| OA9, OA11, V22 | They need builds of 0.5.0 and earlier. |
| KA5 | It demands the deleted refusal to back up. A copy that demands a confirmed flag and no weight after the restore passes. |
| OA13 | It demands weight within 3 s of a restore. A copy that waits out the probation passes. |
| H1 | The store was found damaged in 4 of 6 early runs, and in 1 of 4 of 0.7.0, and I took it for a loss. The script punches holes beyond the log's end while the node still appends. A delay of 0.15 s there made holes and the same damage in 2 of 2. With the node paused for it, 5 of 5 pass. |
| Z10 | It failed once, and could not be staged under that load on either release. **It needs a quiet machine.** |
| SA4 | Twice its liars were not flagged in their 4 s, so nothing was staged. It passed once. Offline, both releases raise the same 17 flags. |
| SA1 | Once, two followers did not catch up in 60 s after their lines were narrowed, before its fault. It then passed 3 of 3, as did 0.7.0. Not traced. |

## Not checked

The pilot's size, gateways and `withdraw` under faults, thinned and noisy senders, and crowds. Nor were the restart with no operator and the panel, which were not built yet.

## To run it again

Three chains run side by side, in eight minutes on about four cores. Each line has a name, seconds, nodes and faults. Take new seeds, but for the twins, which share one.

```
vouch 140 6 all_vouch
restore 110 5 all_restore all_restore all_old_disks erase
fork 110 6 all_fork
FORGET_ROWS=1 planted 50 5 all_restore

FROM_OLD=1 VISITORS=10 upgrade 160 5 kill pause isolate all_power_cut blank_disk old_disk erase cut_decide
HARMERS=2 mixed 140 6 cut_decide erase clock kill zone_kill pause all_power_cut isolate slow_disk old_disk blank_disk
blackout 110 9 all_vouch all_power_cut all_old_disks

BURSTS=1 twin-calm 100 6 none
BURSTS=1 twin-restore 100 6 all_restore
three 110 3 all_vouch cut_decide
```

Every record must be free of breaches except `planted`, which must have them. Then compare the twins, stamp by stamp.

## Again after the panel

Nine campaigns and the planted one were repeated on 9169fd8a, with about 480,000 reports and 130 faults, beside a run of CI. The planted loss was named again, and four liars were again above their twins.

- The campaigns' vouches were refused wherever most of the panel was dead, as they now should be with no `--force`. So those campaigns showed nothing of vouches.
- **Just after a restore, an unmarked scene lacked an object that a thinned or 1 Hz sender had listed.** Three more campaigns of restores each showed it 3 to 11 times, and so did three on bc8e2ac6, from before the panel. It comes within about 0.3 s of the restore's end, and is not traced.
- One `flags list` during a restore lacked an open flag, against 17 on bc8e2ac6. So that fix is not whole.

They were run once more on 76cdf6e4, with new seeds for all but the twins, and `--force` on each vouch. Seven had no breach, among them those of vouches, blackouts, forks and the upgrade from 0.7.0.
Both campaigns of restores lacked such objects again, 6 and 7 times, and one had lists that lacked five flags in all. Three liars were above their twins.
Those restores stop service for only about 0.4 s. So the likely cause is that the old cluster answered the listing, and the restored one does not mark its first second as a takeover does. That was not tested.
