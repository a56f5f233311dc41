# RL4: an object changes its id near a takeover

Seen in the record's campaigns, and traced by a developer. It breaks S17, and is open.

**How it showed.** Two regions were played stop-and-go traffic in four lanes, with senders of 2 to 10 Hz. In 4,794 takeovers, a believed truck that stayed in somebody's view changed its id 27 times. With no fault, that happened 3 times in half as many runs.

**Causes,** from reading seven of those.

- Two regions name one object, each by itself, since one was down or both saw it first. One id must then give way. That may be the older, since a track keeps its id for only 0.4 s after its own region's last sighting, which is less than a slow sender's interval.
- Twice, a braking truck's sighting went to another restored track of its lane, which had an older id and a high belief. That may have been the track of a truck that had left the view.

**Not tried.** Keeping an id for its sender's interval. The neighbour's id would then change instead.

**Test.** `OpenCosts.ATruckThatASlowSenderListsKeepsItsIdThroughANeighboursTakeover` in tests/region/open_takeovers_test.cpp is expected to fail. It shows the first cause with a sender of 2 Hz, and its control has one of 10 Hz. The gap in the mail does it with no takeover too. The second cause has no test.
