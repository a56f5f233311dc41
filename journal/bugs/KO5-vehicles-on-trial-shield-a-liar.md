# KO5: vehicles on trial whose home is stuck shield an admitted liar

Found by a tester of the operator's tools.

**Promise.** Vehicles on trial "have no weight in scenes or against admitted vehicles" (docs/runbook.md). A phantom is caught in 3 s while two independent honest vehicles with weight see the place clearly.

**How it showed.** On twelve nodes, three die, which leaves r5 and r9 stuck. In r0, far from both, an admitted vehicle invents a pedestrian among four admitted witnesses. All five have weight.
Six vehicles on trial, whose home is stuck, stand 50 to 80 m away and list nothing. For the whole 12 s of the lie the liar keeps 0.9 and is not flagged, and the phantom is unverified and never refuted. It showed in 2 runs of 2.

**Controls.** With the same fault and no vehicles on trial, or with them and no fault, the phantom is refuted and the liar is flagged in 2.4 s.

**Cause.** `Region::accept` calls `Absentees::note_stranger` for every sender whose dossier is out of reach, and so counts it as a [missing witness](../../docs/trust-method.md#missing-witnesses).
It leaves out a vehicle that is known to be down-weighted, but not one on trial, which could never have voted on an admitted vehicle. `sender.on_trial` comes from the cluster file, so it is known with no dossier.
By the code, `Absentees::add_silent` counts silent vehicles on trial after a fault too.

**To repeat.** Found twelve nodes on twelve regions, and put six vehicles that share a home on trial. Kill three of that home's nodes, and play them beside five admitted vehicles in a served region, of which one invents a pedestrian.

**Fix.** A sender on trial is never noted as a missing witness.

**Cost.** Such vehicles' absence no longer puts in doubt what others on trial say of each other.

**Test.** `ThoseOnTrialDelayNoCatch` in tests/region/doubt_test.cpp. The twelve-node case was not run again.

**After a takeover.** A dossier now says that its vehicle was on trial, so the next leader does not wait for it.
`LateCatches.VehiclesOnTrialThatFallSilentInATakeoverDelayNone` shows that. Its six cars used to vanish from the street as they fell silent, which gave the liar six slips and a limit of 2.8 s whatever the doubt. They now stay where they are.
