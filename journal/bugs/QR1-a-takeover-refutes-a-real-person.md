# QR1 and QR2: a change of leader refutes a real person

Found by an independent tester of 0.7.0, who checked a record of clients' requests. They break S39 and F1.

**How it showed.** QR1: one car lists a person who has just stepped out, and three others need 0.65 s longer. If the leader changed meanwhile, she was refuted from 0.36 to 0.68 s, though nothing may be in its first 0.8 s.
QR2: two of three cars saw her, and one lost her. After a takeover she was refuted 1.2 s later, and not 4 s.

**Cause.** A save had neither a track's age nor its shield. Every inherited track counted as old, and only a believed one got a shield.
A third case came out of the tests: two who went on seeing her could not renew her shield in a new leader's first 0.6 s, so it ended up to that much too soon.

**Fix.** A save lists the tracks that are young, or shielded and not believed, with the rounds that are left of each. The outage uses up none of them.
Two witnesses renew an inherited shield at once. They can't begin one until the new leader has heard the deniers, or each takeover would shield two colluders' phantom.

**Not chosen.** Taking every inherited track for a new one needs no field, but each takeover would then clear a refuted phantom for 0.8 s. A byte in each row would cost every round, mostly for believed tracks whose shield is implied.

**Test.** The `Takeover` tests in tests/tracker/tracker_test.cpp. Three failed before the fix, and the fourth holds an old phantom to being refuted at once.

**Cost.** A new field of `SavedTracks`, with two or three bytes for each such track. Nodes of 0.7.0 ignore it, and a save without it is read as before, so the bug remains in a takeover from or by such a node.
With no takeover nothing changes: `evaluate --only '(simulator|raycast|flatland)/production/default' --seed 9310000 --seconds 100 --makes 200 --drives 6 --lie-runs 8` gave the same figures before and after.

**Left,** from reading. A save omits an unbelieved track that nobody has listed for 0.3 s, and its shield with it. And two who see a person only within a new leader's first 0.6 s give her no shield.
