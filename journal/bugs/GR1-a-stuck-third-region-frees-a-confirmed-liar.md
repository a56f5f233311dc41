# GR1: while any region is stuck, accepting a home's loss frees a confirmed liar

Found by a tester of the fixes to records. It is a gap in the fix of [CR3](CR3-a-lost-home-still-frees-a-confirmed-liar.md).

**Promise.** "A flag whose dossier was lost is put back from the region that raised it, before its vehicle gets weight again" (CHANGELOG.md). docs/custody.md limits that only "until the region with its flag has answered".

**How it showed.** A flag is raised and confirmed in r0, which stays up throughout. The vehicle parks, and its home r4 loses all five disks. That leaves r2, r9 and r10 stuck too.
The operator runs `vouch --region r4` twice, as the runbook says for a region that has lost every copy. Both exit with 1, and say that r2 did not answer, but both take effect.
Eight seconds later the vehicle starts up, and has trust 0.9 and no flag in every scene for 10 s, while `flags list` says confirmed (2 runs of 2).

**Control.** With `--all-stuck` for both vouches, so that no region stays stuck, it has 0.2 and a held flag.

**Cause.** Three steps each wait for every region, and the one that gives weight does not.

- `put_back_lost_flags` does nothing if any region is silent.
- `admin::vouch` accepts the loss all the same, though its comment says that the flags must be back first.
- The accepted loss skips the dossier's serials, and `region::has_lost` counts a skipped serial only if `is_whole`. So r0's answer, with an open and confirmed flag, is passed over.

Taking the dossier to be behind on a partial answer would err on the safe side: a silent region may have the flag's clearing, but then an operator can restore it.

**To repeat.** Found twelve nodes on twelve regions, and take a vehicle whose home shares no node with r0. Have it flagged in r0, confirm that, and wait 13 s for it to park. Kill the home's five nodes, remove their `data`,
and start them. Vouch twice for the home alone, and play the vehicle there among four honest ones.

**Fix.** In the cross-check that follows an accepted loss, the home stops waiting once each region that has not answered has been asked four times, which takes about 2 s. The open flags in the answers that it has then count,
and so do those in any later answer. It goes on asking the rest.

| option | verdict |
| --- | --- |
| count each answer at once | Not built. A flag that was raised in one region and cleared in another would cost its vehicle its weight whenever the answers came in that order |
| stop waiting after a plain restart too | Not built. The same would happen at every power cut after which a region is slow to return |
| refuse to accept a loss while a region is silent | Not built. One stuck region would keep weight from all of the home's vehicles |

The case above now has no weight in 113 scenes of 113, and its control is as before.

**Cost.** A vehicle whose flag was closed in the silent region has no weight until an operator restores it.

**Second fix.** The first left the liar a newcomer's weight for those 2 s, and a home that restarted meanwhile waited for every region again, because it knew of the acceptance only by a vouch later than its restart.
The record now says which accepted loss a finished cross-check has followed. Until one has, the home doubts each dossier of its own vehicles that comes from its own state, from a takeover until it has stopped waiting and compared that dossier.
Silence is now counted in questions, since a region that can send and not receive set the gap back with each question of its own.

**Its cost.** After an accepted loss the home's vehicles that start up, or that it holds, wait for one round of answers. While a region is stuck that is about 2 s, at each takeover of the home. The record changes once more.

**Limits.** A flag that is on record in a stuck region alone counts only once that region is back, as after any restore.

**Tests.** `SkippedFlagTest` in `tests/region/cross_check_test.cpp`. Its test of stuck regions was seen to fail with the fix taken out. So were the tests of the second fix,
`NorDoesItUntilASlowAnswerComesThoughTheHomeRestartsMeanwhile` and `NorDoTheyAfterARestartThatFollowsIt`.
