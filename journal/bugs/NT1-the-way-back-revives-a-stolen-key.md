# NT1: the way back from the upgrade lets a stolen key in again

Found by a tester of the operator's tools. It is no regression: KO3's fix left step 5 as it was.

**Promise.** After `rekey`, only the new key works, and after `revoke` none does (docs/runbook.md). Step 5 of "Going back" in docs/deploying.md is meant to keep that so.

**How it showed.** A vehicle is rekeyed after the upgrade, as the runbook says for a stolen key. After the way back to 0.4.0 or 0.3.0, the stolen key gets 15 scenes for 15 reports. Before it, that key got none.
A vehicle that was enrolled and then revoked after the upgrade is served again too, and `revoke` says that no such vehicle is enrolled. 0.4.0 offers `--force`, which works. 0.3.0 refuses even that.

**Control.** If the `rekey` is repeated, the stolen key gets no scene. On 0.4.0 the vehicle then needs the file that this wrote, since the one from the first `rekey` stops working too.
On 0.3.0, enrolling the other vehicle again and then revoking it shuts it out.

**Cause.** Step 5 says to repeat "the audit's revocations". The audit lists a `rekey` and an `enrol` as other kinds of act, and the copies know of neither.

**To repeat.** Found three nodes with 0.4.0, enrol a vehicle, upgrade, keep a copy of its key and rekey it. Follow the way back, and report with the copy.

**Fix.** Step 5 now repeats, in order, every enrolment, rekeying, revocation and replacement since the upgrade, before any vehicle is let in. The cost is that rekeyed vehicles need a new file.

**Check.** The steps were followed on real nodes, with one vehicle that was rekeyed twice, one that was enrolled and rekeyed, and one that was enrolled and revoked.
On 0.4.0, each of the four old keys got no scene, and both new ones got 15. The acts on operators and nodes were not tried. Only the page changed, so there is no new test.

**Still open.** On 0.3.0, three of those keys got no scene, but the one from the first of the two rekeyings got 15. That release refuses only the keys that it lists, and finds them by counting, while later ones draw a key's number at random.
So none of its commands can name a key that a later `rekey` wrote. The page says not to go back so far if such a key was stolen or revoked, and the README lists it. Releases before 0.3.0 were not tried.

What is left has an expected failure: tests/live/test_open_old_releases.py.
