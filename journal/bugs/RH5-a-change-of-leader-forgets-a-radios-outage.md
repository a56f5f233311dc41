# RH5: a change of leader near a radio's outage gets an honest vehicle flagged

Found by an independent tester of the core, who played the live tests' streets to a cluster whose leader changed. It breaks promise 5 (D3, T38), and is what is left of DE2.

**How it showed.** The radio of four standing vehicles is out from 5 to 12 s. A walker comes at 7 s, a fifth lists her, and two others hide her. With one leader nobody is flagged.
If the leader changes, by SIGTERM, a crash or a power cut, at any time from 3 s on, the honest fifth is flagged for a phantom, mostly at 9.8 s. A restart that is over by 3 s does it too, since the region is then handed back.

**Cause,** from reading. `Coverage::silenced_near` counts only witnesses on `silent_` that have a voice. One stays there for its `credit`, which is twice the time for which this leader has heard it, and a save has no credit.
One that fell silent before the takeover is inherited with no voice, and no time of its last vote.

**It undoes NA2's fix too.** If the leader changes 1.5 s before five honest radios fail, three colluders' phantom car is verified from about 3 s into the outage, for as long as that lasts. With one leader it is not.

In the streets of `test_one_of_a_majority_whose_radios_fail_is_not_outvoted`, a change of leader shortly before the radios fail likewise gets the honest `v3` flagged, a real truck refuted, or a phantom verified.

**Fix.** A witness that the last leader was hearing begins with full credit. One that only an earlier leader has heard counts in `silenced_near`, by the time of its last report. Saving each credit would have enlarged every round.

**Cost.** Three that stop together just before a takeover can delay an inventor's flag for up to 10 s, as they can under one leader. So can an accomplice that first turns up just before one, and reports once more after it.

**A neighbour's witnesses** still began with no credit, which got the honest vehicle flagged if the takeover came up to 3 s before their outage. Every witness's credit is now saved once a second, among the
[tenures](../a-takeover-after-every-round.md#what-is-saved-instead). Full credit is left for one of the region's own that no save has.

**Three more,** found by trying the takeover at each round, with seconders of 1, 2 and 10 Hz on either side of a boundary. Each got the honest vehicle flagged.

| when the leader changed | what was lost | what is saved now |
| --- | --- | --- |
| within a report's interval of the outage's start | A neighbour's witness that was not yet overdue was in neither the dossiers nor the list of the silent | Each witness's place, in the tenures. Saving it in every round would add about 35 bytes for each |
| the same, at 1 Hz | Its rate, so those that stopped 300 ms apart had not stopped together | Nothing. It may have been as slow as the round's slowest sender |
| late in the outage | One that was awaited, and whose credit had run out, was handed on only after 10 s | Whether it is awaited, in place of the rule that guessed that |

**Left,** from reading. Inherited members of one group count apart, which can only make a flag wait for later witnesses.

**Tests.** `InheritedSilence` tries 37 moments for the takeover, and 32 of them failed without the first fix. `InheritedSilenceOf` has those three. `Tenures.ATakeoverBeforeAnOutageOfANeighboursWitnessesFlagsNobodyHonest` tries five with a neighbour's witnesses.
