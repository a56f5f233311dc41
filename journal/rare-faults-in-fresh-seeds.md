# Rare faults in fresh seeds

The 1,200 fixed seeds passed after the tracker, the register and the judge were rewritten. About 150,000 fresh ones, and live runs, found more.
A seed's number holds only for the commit named beside it.

| found by | broken rule | cause | mend |
| --- | --- | --- | --- |
| seed 5070128 at e6a0c2a | a region never recovered | A leader elected while a fifth member joined had the newcomer as an active follower. Its acknowledgements made no quorum of the old four, and no timer woke it to ask a standby | Every voter is asked during a change. Three scripted tests failed to reach the state, so only the seed shows it |
| seeds 5007903, 5046745 at e6a0c2a | a lost node kept its seat for 45 s | A handover started its 30 s afresh | The handover lists absences. Our first try used a protobuf map, whose order varies, and broke exact replay |
| seed 4038829 at 2545c88 | a whole scene lacked a report | A follower that spoke to the new leader, but didn't hear it yet, counted as back while it answered vehicles alone | Only an acknowledgement ends its silence. Only the seed shows it |
| seed 4034336 at 2545c88 | a report was judged twice | A takeover and a step of the vehicle's clock left no memory of it | The inherited date counts for 600 ms |
| seed 2257 at 51ceddd | a lost belief | A car on a truck's path dated its track, and took it | Only sightings of the same family date a track |
| seed 4026708 at 2545c88 | a lost belief | A doubted echo fitted as well as the truck's track. Our first guess, the rule for merging, was wrong | Tracks count in dating as far as they are believed |
| seed 4002535 at 2545c88 | none | The referee took an echo at a segment's edge for a lost belief | It forgets a truck that has left the area under any leader |
| a live campaign | 8 witnesses of 7 possible | A neighbour's miss went to the track with its id, however far away | The id counts only within 5 m. The cause was inferred from the log |
| seeds 5057896, 5069068 at e6a0c2a | a whole scene lacked a report | A successor answered while a leader that was cut off still attested | [It waits](when-a-scene-is-whole.md#a-successors-first-answer) |
| seed 5079133 at e6a0c2a, and live runs | lost beliefs | [Several](inheriting-beliefs.md#when-the-clocks-are-sure) | |
| seed 7058681 at fdd1628 | old weight 349 ms after a flag | The flag was synced with a handoff, so the old holder never used the new stamp, and a lossy sender's vote stood for 460 ms | A vote lapses within a lease of its dossier's leaving |
| seed 14027976 at 3996d39 | a false alarm of a rollback | After two power cuts, a leader took its working state from a commit that never completed, with a stamp that no record had. Taking only an ancestor's would lose rounds to one cut | Stamps that the record has are left out of working state |
| seed 14016656 at 3996d39 | a lost belief | A twin with as many misses as sightings had more evidence, and won the merge | A believed track outlives a disputed one |

## The models' bounds

Some safeguards had counterexamples only at bounds where the whole model was never verified, such as three takeovers. `spec/check` now verifies each counterexample's
bounds with the safeguard in place, and all hold.

## Still open

- Seed 20012694 at 3590960 breaks the rule on lost beliefs. The believed track is intact, and seems to have just left the segment's area. A report that was
  aged 0.2 s too young, after a takeover with wrong clocks, put a twin at the prior 2.8 m behind it, and the referee takes that for the truck.
