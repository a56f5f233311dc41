# OH5: vouches for two old regions fork a confirmed liar's dossier, and it has full weight for good

Found by a tester of the operator's tools. It is what the fixes of KO1 and OF4 leave out. No flag or decision is lost.

**Promise.** A dossier is never forked, and no failure raises a vehicle's trust (docs/promises.md). `vouch --all-stuck` gives dossiers back the flags that other regions have on record, and exits with 1 if it could not.
Step 3 of "Records were lost" says that `dossier` gives the flags really in force (docs/runbook.md).

**How it showed.** On six nodes, two are down while a vehicle drives from r9 to r1, and is flagged and confirmed there. Three others burn out, and the two return. The vehicle drives in r9 again.
The operator vouches for r9 and the vehicle's home r0, and then for `--all-stuck`, which exits with 0. r1 has lost nothing.

The liar has 0.9 and no flag in every scene of r9 for as long as it stays, which was tried for 100 s. `flags list` says confirmed, and `dossier` says 0.2 with one flag, held by r0. `status` has a general alarm from r9, names no vehicle, and no command mends it.
That showed in 13 runs of 13.

**Control.** If r1 is vouched for before r9, the liar is under 0.5 in r9. With one `--all-stuck`, five runs of five gave it 0.2 after at most two scenes at 0.9, since the home heard of r1 first. But with 24 vehicles, one `--all-stuck` left such a fork in 2 random runs of 15.

**Cause.** A restarted holder asks each home once (`Custody::ask_homes_again`). A home that has gone back too, and has yet to hear from the real holder, confirms the old hop, and the holder takes that for final.
When the later copy reaches the home, `keep_parked` or `on_notice` replaces the pointer and tells the earlier holder nothing. That one reminds its home only of flagged dossiers, and the cross-check compares only the home's own copy with the record.
From the code, the real holder need only be down or cut off for a moment when the other two restart.

A home could tell the holder that it pointed to whenever a later hop comes from elsewhere, or answer no claim while it awaits holders. From the code, a clear can land on that holder's old copy too, since only a home waits.

**Test.** `test_a_confirmed_liar_has_no_weight_once_every_region_is_vouched_for`, in `tests/live/test_open_vouched_forks.py`.

**Fix.** A home that was vouched for, or lacks commits, tells the region that it pointed to whenever a later hop replaces the pointer. It repeats that until the region answers that it has no earlier copy, and no transfer to it is open.
The region parks its copy, as in OF4, and the vehicle's next report fetches the real one. The two letters are new, and 0.6.0 ignores them. Nothing changes at a home that has had no vouch.

**Not built.** A home that answers no claim while it awaits holders would be asked for ever while one region is stuck, and would still hand out copies (OH8). Reminders of every dossier would add to a calm cluster's traffic.

**Left.** Until the real holder's region is served again, the old copy has weight. The home keeps whom it has to tell in memory, so an old copy stays if its region is cut off until the home changes leader.

The test is now a plain one.

## Recalls that outlast a leader

The home now stores each recall until it is answered, beside the region's doubt, where 0.7.0 passes over it. It does not sleep meanwhile. There was a second gap: only the leader that began the doubt recalled anything, so a later one
that was the first to hear of the real dossier told nobody. Now every leader of a region that has had a doubt does.

**Cost.** In such a region, each move of a dossier that it is home to costs two small letters and two small writes.

**Tests.** `Recall.*` in tests/custody/recall_test.cpp. Both failed without this.
