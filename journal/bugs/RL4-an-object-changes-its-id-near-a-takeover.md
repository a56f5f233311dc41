# RL4: an object changes its id near a takeover

Seen in the record's campaigns, and traced by a developer. It breaks S17.

**How it showed.** Two regions were played stop-and-go traffic in four lanes, with senders of 2 to 10 Hz. In 4,794 takeovers, a believed truck that stayed in somebody's view changed its id 27 times. With no fault, that happened 3 times in half as many runs.

**Causes,** from reading seven of those.

- Two regions name one object, each by itself, since one was down or both saw it first. One id must then give way. That may be the older, since a track keeps its id for only 0.4 s after its own region's last sighting, which is less than a slow sender's interval.
- Twice, a braking truck's sighting went to another restored track of its lane, which had an older id and a high belief. That may have been the track of a truck that had left the view.

**Fix of the first.** A sighting keeps its track's id in use until its sender's next is overdue. The neighbour's newer id changes instead, as it does at 10 Hz.

**Test.** `Ids.ATruckThatASlowSenderListsKeepsItsIdThroughANeighboursTakeover`, with senders of 1 to 10 Hz.

## The second cause

A new leader looks for a moving track along its path, and reads a lag as an error of time. It then allowed for a change of speed only during the time that was left. So the harder a truck braked, the less it was allowed to.
Its own track was ruled out, and it took a new id or another's. The allowance now covers at least the time since the track was seen.

Two trucks were played in one lane, 13 or 20 m apart, at 4 to 14 m/s. One braked at up to 6 m/s², the other might have left the view, and the outage lasted 0.2 to 2 s. Of 768 such takeovers:

| | a new id | the other's id | of both, in outages of up to 1 s |
| --- | --- | --- | --- |
| a confirmed clock, before | 29 | 26 | 10 |
| now | 6 | 25 | 0 |
| an unconfirmed clock, before | 20 | 26 | 10 |
| now | 0 | 4 | 0 |

**Left.** After an outage of 2 s, a truck that has braked may be just where an unseen follower would have come to, and takes that one's id. After so long, a hard stop can also still give it a new one.

**Test.** `Ids.ATruckThatBrakesThroughATakeoverKeepsItsOwn`, which failed before.
