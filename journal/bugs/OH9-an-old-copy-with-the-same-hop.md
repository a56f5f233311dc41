# OH9: an old copy that moves on once, before its home answers, passes for the parked one

Found by a tester of the operator's tools. Only one region has gone back, and the home has lost nothing.

**Promise.** A dossier is never forked, and no failure clears a flag (docs/promises.md). If a home knows a later state of a dossier, the vehicle has no weight until an operator acts (docs/runbook.md).

**How it showed.** On six nodes, two are down while a vehicle is flagged in r9, and its dossier is parked at its home r1. Three others burn out. The operator vouches for r9, whose copy has no flag, and for r8. The vehicle drives into r8.
Then `vouch --all-stuck` brings the home back, and exits with 0. The liar has 0.9 and no flag in r8, while `flags list` has its flag open and `dossier` says 0.2, held by r1. `status` names no vehicle.

**Control.** If the home is vouched for with the others, the liar has 0.2 in r8.

**Cause.** Parking and handing on each add one to the hop, so the two copies' hops are equal. `Custody::on_notice` changes nothing for an equal hop, and answers with that hop and no `flagged_version`, which parking has cleared.
`on_homes_word` takes that for a confirmation. The home never pointed to r8, so telling the earlier holder, as OH5 needs, does not mend this. A claim is the home's own only if the hop and the holder both match.
From the code, the same holds if the real copy went to a third region, where the second copy is left behind with no weight, and `dossier --restore` does not reach it.

A random test met a worse form, in four runs of four. The real copy was lost in the third region too. The home goes on pointing there, and its search never ends, since the second copy exists. So the vehicle has `null` trust
for as long as it stays, `status` names it, and `dossier` and `dossier --restore` time out.

**Test.** None is committed, since the live staging showed it in only 6 runs of 7. The vehicle must have been flagged and parked with no command about it since, which would add to the hop.

**Fix.** A claim to the home's own hop from any region but its holder is answered with the next hop, so that copy is parked.
The home can't tell which is real. The rival's displaces the other as in OH5, takes on its flags, and has no weight until `dossier --restore`, which now reaches it.

**Failed.** Giving a parked copy the next hop, so that it wins, failed `AnOldCopyThatOutrunsAParkedOneTakesOnItsFlags`: a rival that moves on ties again each time.

Three tests of `TwoCopies`, in `tests/custody/custody_test.cpp`, have the three forms, and failed without the fix.
