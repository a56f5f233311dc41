# JH4: two more honest vehicles are accused in a jam since JH2

Found by the developer of JH2, and traced by a second reader. We found no mechanism, and changed no product code.

**How it showed.** `evaluate --only fleet/simulator/jam/default --seed 5200000 --seconds 100 --makes 200 --drives 10 --lie-runs 0` accused 13 of 1,370 honest vehicles before CK8, VH2, JH1 and JH2, and 15 after.

**Cause.** We replayed the two runs with each hunk of CK8, JH1 and JH2 undone in turn. Both accusations go with the hunk of JH2 in `update_trust`, by which a weak run also holds trust down. Undoing CK8, JH1 or the rule for moves changes neither.
Trust weighs votes, so that hunk moves the tracks and the learnt rates of a whole street a little.

- Run 5200004, v68, a radar, lacks a standing truck for 2.6 s, and has a trust of about 0.95 either way. At 2.4 s the run's features differ by 0.011 at most, yet the trees give it a strength of 0.65 against 0.21. It ends with a sum of 1.04 against 0.33.
- Run 5200009, v20, a lidar, has a run of phantoms with a sum of 0.73 either way. With the hunk a further stray sighting joins it, and the sum is 1.001. This one also goes if `still_lacks` is undone. We did not trace why that sighting joins.

**Chance or mechanism.** The same command on new seeds, with 1,370 vehicles each, and only that hunk undone:

| cell, seed | accused without it | with it | new | spared |
| --- | --- | --- | --- | --- |
| jam, 5300000 | 13 | 15 | 2 | 0 |
| jam, 5500000 | 15 | 15 | 0 | 0 |
| jam, 5600000 | 14 | 14 | 0 | 0 |
| jam, 5700000 | 11 | 11 | 0 | 0 |
| jam, 5900000 | 15 | 15 | 0 | 0 |
| jam, 6000000 | 6 | 7 | 1 | 0 |
| jam, 6100000 | 12 | 11 | 0 | 1 |
| rain, 5400000 | 10 | 10 | 0 | 0 |
| fine, 5800000 | 3 | 3 | 0 | 0 |

In jams that is 86 against 88 of 9,590. Three new and one spared is within chance, though it can't rule out a rise of a few in a hundred accusations.
As a control we left the hunk out and let trust rise a tenth faster. That too accused one more, on the first two seeds.
Streets 73000 to 73299 are the same before all four fixes and after: one vehicle accused, no real object refuted, and 45.07% of objects verified.
So the hunk stays, since without it a liar's trust rises.

## Tests that had not been seen to fail

We undid each of these fixes alone, and ran the tracker's and sight's unit tests. Each time just the named test failed.

| fix | what we undid | the test |
| --- | --- | --- |
| RH4 | Restoring a guessed velocity as a guess | `AVelocityThatWasOnlyAGuessIsRestoredAsOne` |
| RH6 | Saving the mark | `WhatRestedOnOutvotedWitnessesStillDoesWhenItIsRestored` |
| RH6 | Keeping it while losses are counted | None did, so we added `ARestoredTracksWitnessesClearItOnlyOnceTheirLossesCouldHaveBeenCounted`, which does |
| RH10 | The restored track's shield | `ARestoredTrackIsShieldedFromRefutationOnlyIfItWasBelieved` |
| VH7 | The excuse in `reach_of` | `AnEnrolledRangeOverrulesADeclaredGroundButNotAGatewaysExcuse` |

We did not undo the gateway's half of VH7, in `deny_nothing`.
