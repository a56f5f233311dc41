# OH8: one old home hands out a second dossier, and a confirmed liar keeps full weight with it

Found by a tester of the operator's tools. It has the cause of OH5, and needs only the home to have gone back.

**Promise.** A dossier is never forked (docs/promises.md). `vouch --all-stuck` gives dossiers back the flags that other regions have on record, and exits with 1 if it could not (docs/runbook.md).

**How it showed.** A vehicle drives through two regions while two of its home's nodes are down, and is flagged and confirmed. The home's other three burn out. The home is vouched for before the holder, and the vehicle is in a third region,
to which the home hands a new dossier. After `vouch --all-stuck` has exited with 0, the liar has 0.9 there for as long as it stays, while `dossier` says 0.2.

If it had passed one region fewer, the two copies' hops are equal, and a reminder leaves the third region's copy behind. It then has `null` trust there. `status` names it, while `dossier` reaches the sound copy and says that it is not behind, as in OF4.

**Control.** If the holder is vouched for with the home, the liar is under 0.5.

**Cause.** When a later copy reaches the home, `keep_parked` or `on_notice` replaces the pointer, and tells the region that it pointed to nothing.

**Test.** `test_a_confirmed_liar_has_no_weight_though_its_home_handed_out_another_copy`, in `tests/live/test_open_unheard_holders.py`.

**Fix.** That of OH5. The test is now a plain one.

Equal hops are OH9.
