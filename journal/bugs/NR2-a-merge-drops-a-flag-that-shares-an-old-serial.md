# NR2: a merge drops a confirmed flag whose serial a flag from 0.4.0 has

Found by a tester of the fixes to records. It is a gap in the fix of [GR2](GR2-a-reused-flag-id-erases-a-confirmed-flag.md).

**Promise.** No failure clears a flag. When two copies of a dossier meet, the higher hop wins and takes on the other's open flags (docs/custody.md).

**How it showed.** Under 0.4.0 the home r0 is backed up. Its vehicle then gets `bus14-1` in r4, which is cleared, and the cluster is upgraded. While r4 holds the dossier three of its nodes go off, and r0 is restored from the backup.
The vehicle is flagged in r0, again as number 1, and an operator confirms that. Once r4 is back, the vehicle has 0.9 and no flag, in `dossier` and in scenes, while the list says confirmed.
It is not behind, `status` does not name it, and `vouch --all-stuck` mends nothing. It showed in 2 runs of 2.

**Control.** If the first flag is raised after the upgrade, the merged dossier keeps the confirmed flag and 0.2.

**Cause.** Flags of earlier releases are not in `latest_flags`. So `Dossier::knows_of` in `trust/dossier.cpp` finds no entry with that serial, falls back on `flags_raised`, and takes the marked flag for one that it has closed.
`merge_flags`, the cross-check and `vouch` all ask it. A flag that has a mark and is not among the latest can only be known if later ones have pushed it out.

**To repeat.** Found twelve nodes on twelve regions with 0.4.0. Let a vehicle park, and copy its home's `data` folders while the nodes are paused. Have it flagged in a region that shares no node with the home, clear the flag, and upgrade.
Play it there again, and at once kill the home's nodes and three of that region's. Start the home's from the copies, have the vehicle flagged there, and confirm that. Start the other three, and compare `dossier` with `flags list`.

**Fix.** A dossier takes an unlisted flag with a mark for its own only if its list is full, and the flag is older than all in it. The list now stays full once it has forgotten anything: flags that share the oldest serial go only when 16 later ones are there.
When a dossier takes on a flag whose serial an unmarked one of its own had, it lists that one too. Otherwise its own closed flag would seem to be lost from then on, and an old copy could revive it.

**Cost.** A stored dossier may list up to 32 flags, where the limit was 16. No release has stored that list.

**Tests.** `AMarkedFlagIsNotTakenForAnEarlierReleasesThatHadItsSerial` in `tests/trust/flags_test.cpp` was seen to fail without the fix. `ForgettingFlagsThatShareASerialRevivesNeither` guards the change to the list.
