# KO1: after a vouch or a restore, a clear lands on the home's old copy of a dossier

Found by a tester of the operator's tools.

**Promise.** Exactly one region holds a dossier, and the holder checks each decision. A clear that exits with 0 gives the vehicle a newcomer's trust (docs/runbook.md, docs/console.md).

**How it showed.** On twelve nodes, a vehicle is flagged in its home r2 and drives on to r5. Three of r2's nodes burn out just then, and the operator runs `vouch --all-stuck`, which exits with 0.
`dossier` now names r2 as the holder, though the vehicle is being judged in r5. `flags clear bus0-1` exits with 0.

Half a minute later the vehicle still has its flag and 0.2, in scenes and in `dossier`. The list and the audit say cleared, `flags list --open` says "No flags", and `status` does not name it.
So nothing leads an operator to it, and a held flag stays for good. It showed in 2 runs of 2, and in 2 of 2 with the home's five disks restored from a backup. A random test of restores met it first, with two confirmed flags.

In that test `status` also named vehicles as having no weight while `dossier --restore` said "it needs no restoring". The two may have looked at different copies.

**Control.** If no command asks about the vehicle for 13 s after the vouch, the old copy has parked, and the clear gives 0.9.

**Cause.** The home comes back holding the dossier at an old hop. The real holder's notice has a higher one, so `Custody::on_notice` in `custody/home.cpp` points to it. But nothing tells the home's own copy that it is superseded,
as `on_homes_word` does for any other region's. Every inquiry starts at the home, where `Region::pass_to_holder` finds that copy before it looks at the pointer. Each inquiry also sets `last_report`, so the copy stays for as long as
commands come under 10 s apart, and `vouch` itself asks about every flagged vehicle. When it does park it loses the merge, which takes on open flags but no clearing.

A home could let go of its own copy, or pass inquiries on, once its pointer has a higher hop.

**To repeat.** Found twelve nodes on twelve regions. Have a vehicle flagged in its home, and play it in a region that is not a neighbour. Once `dossier` names that holder, kill the first three of the home's `replicas`.
Vouch, clear the flag within 10 s, and compare `dossier` with `flags list` half a minute later.

**Fix.** A home whose pointer names another holder takes its own copy for superseded. It passes inquiries and reports on at once, and parks the copy in the next sync, which sends it to the holder to be merged as it would have been
10 s later. That holds for a home that lacks commits too, since a merge only adds open flags. No format changes, and nothing changes while disks are sound.

**Limits.** The home learns of the holder from its reminder, which comes every 2 s for a flagged vehicle, and `vouch` waits for that. Until it comes, as when the holder's region is down, a clear still lands on the old copy.
The flag then stays in force, `dossier` gives its id, and clearing that again works. Letting a clearing win the merge was not built, because a lower hop would then raise trust.

**Tests.** `OldCopyTest` in `tests/region/cross_check_test.cpp`. Its first was seen to fail without the fix, and its second is a strict expected failure for the limit.

## The rest of it, in 0.7.0

A region's answer to a home's cross-check now carries its claims to that home's dossiers, so the home knows of the holder as soon as it has the answer. Until every region has answered, the home keeps a clear of its own copy waiting.
A region that lacks commits refuses clears until it is vouched for. The expected failure now passes, and `AfterAVouchNoClearIsConfirmedWhileTheRealHolderIsCutOff` is new.

**Cost.** After a vouch, no flag of a dossier at that home can be cleared while another region is down.

**Left.** After a restart with no vouch, the home waits only 2 s for a silent region, or one stuck region would stop all clears after each power cut. So if all of a home's disks are put back from copies, which is Z7, and the holder is
down too, a clear still lands on the old copy.

## A clear that lands on the old copy now stands

When the two copies meet, the holder's takes on the clear if the other has closed every one of its open flags and has had more decisions. That is what the holder would have done with the order.
`OldCopyTest.AClearThatTheHomeTookWhileTheHolderWasDownReachesTheHolder` shows it.

**Left.** If the holder has a flag or a decision that the operator could not see, it would have refused the clear, so its flags stay, though the audit has the clear. Carrying it out would let a failure clear a confirmed flag.
Only refusing every clear after a power cut, until each region of the city has answered, avoids both.

## The home waits for every region

A home can't tell a power cut from disks that were put back, so after either it takes no clear until each region has answered it once. The rule for a silent region is gone.
An order makes the home ask the silent ones again, and after 0.4 s it is refused with a region's name, where it used to time out as "may or may not be on the record".

Flags that the home's leader has raised meanwhile are in no other copy, so a clear of those alone does not wait. Making it wait too failed the tests of a reused serial.

Clearing only the flag that the operator saw was weighed. It mends a later flag, but not a confirmation that she never saw.

**Cost.** After a power cut, while one region stays stuck, no earlier flag of a dossier that is at its home can be cleared. Holds and confirmations work, and a `vouch` for that region ends it.

**Test.** `OldCopyTest.AfterARestartAClearIsRefusedAndNotAuditedWhileTheRealHolderIsCutOff`. The two tests of a clear that reaches an old copy stay, for leaders of 0.6.0, and now stage a home that has not restarted.

## The tests, seen to fail

Each part of the fix was undone in turn.

| undone | what failed in `OldCopyTest` |
| --- | --- |
| A home's own copy can be superseded | `TheHomeLeavesDecisionsToTheRealHolder`, and the test of a restart |
| A clear waits for the holders | Both tests with the real holder cut off, and `AClearThatWaitsIsDroppedIfItsOperatorLosesTheRoleMeanwhile` |
| It waits for a silent region too | The test of a restart |
| A clear wins the merge | `AClearThatTheHomeTookWhileTheHolderWasDownReachesTheHolder` |
