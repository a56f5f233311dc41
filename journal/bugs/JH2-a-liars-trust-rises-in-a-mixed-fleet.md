# JH2: a liar's trust rises during a steady lie, with no fault

Found by `evaluate`, as `trust_rose` in the mixed fleet.

**How it showed.** We ran `--seconds 100 --makes 200 --drives 0` on 14 cells of `fleet` with `--seed 2400100 --lie-runs 4`, and on four with `--seed 5100000 --lie-runs 14`. Seven liars rose, ten times in all. We printed each one's findings, pairs and looks.

| run, cell, liar | cause | now |
| --- | --- | --- |
| 2410101, simulator/low_sun, v118 | Its moved car came within its make's error, though on a track of its own. After 4 s with no finding, time closed the dispute, while the report still lacked the real car | gone |
| 5110012, simulator/fine, v12 | A camera's moved car matched the real one for a moment, which closed the dispute | gone |
| 2410101, raycast/fog, v0 | It recovered from a ghost of its own, while the judge took the hidden truck to be out of its sight | gone, and we did not trace why |
| 2410101, raycast/jam, v9; 5110008, simulator/rain, v53 | Each recovered from a ghost of its own, while its run on the lie was too weak to hold trust down | later or less, and still there when the view fails |
| 2410101, simulator/rain, v99; 5110012, simulator/rain, v82 | Another vehicle's sighting, or a real person, came onto the phantom's spot and bore it out | still there |

**Fix.** Time does not close a second-tier dispute for a minute while the vehicle still lacks the object within 50 m (`still_lacks`). A move is over only after 4 s of agreement. Any run that witnesses keep contradicting holds trust down, however weak.
No catch changed on those seeds. The cost is that an honest vehicle keeps a lowered trust, of 0.5 or more, for up to a minute longer.

**Left.** Four of the seven still rise, once each. The judge then has nothing against them: the lie is out of view, or others list something there. An honest vehicle that has had a ghost sends the same reports, and must recover. `check` knows the lie from the truth, so it counts them, and we left it as strict as it was.

**Tests.** `NorWhileThatRunIsTooWeakToConvict`, `NorWhileADisputedCarIsOutOfViewUntilItIsListed` and `NorUntilAMovedCarHasStayedInItsPlace` in tests/trust/judge_test.cpp.

**Test of what is left.** `OpenCosts.ALiarsTrustDoesNotRiseWhileOthersListSomethingOnItsPhantomsSpot` in tests/trust/open_costs_test.cpp is expected to fail. It gives the judge looks that an honest vehicle could give too, so it records a limit that the judge alone may be unable to lift. The lie that is out of view has no test.
