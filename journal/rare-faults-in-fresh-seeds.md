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

## Still open

- Seeds 5057896 and 5069068 at e6a0c2a: a leader that is cut off attests for 130 ms after its last commit, and a successor can answer sooner. A scene
  then lacks a report a little past the 100 ms rule, unmarked. Closing it needs slower takeovers, or marks whenever a commit is about 70 ms late.
- Seed 5079133 at e6a0c2a: a belief is lost between two takeovers 100 ms apart, after a 2 s outage with four nodes' clocks wrong. The cause is not known.
- On separate machines with 10% loss, two cars of one lane began again at the prior after a takeover, once in 4,900 beliefs. The cause is not known.
