# G8: some fresh seeds of the fault simulator fail

Known since 0.4.0, where 2 or 3 seeds in 100,000 [failed](rare-faults-in-fresh-seeds.md). **Open.**

**The old seeds.** The simulator now draws other faults, so they play other runs. Seed 42082685 flagged an honest car, and nothing shows whether that is mended.

**Fresh seeds.** At f1bc17c, the 3,000 seeds from 50000000 passed. Of the next 12,000, six failed: 50005692, 50007924, 50008060, 50010280, 50011024 and 50013082.
In each, a fresh scene had the truck 3.9 to 5.1 m out. That is over today's bound of 3.6 m, and within 0.4.0's 7 m.

**How it shows.** Three other seeds that broke this rule were traced. Just after a takeover, and after a slow uplink, a scene that is marked truncated has two trucks. One is believed in, has
no witness, and is about a third of a second behind the real one.

A script shows it far more often. Every node stops, the uplink is 400 to 450 ms slow for under a second, and every node stops again. Of 1,600 such runs, 11 misplaced
the truck, and 26 broke another rule, "no lost belief": its existence fell from about 0.95 to 0.5 or less. With no slow uplink, none broke a rule.

**Cause.** Not confirmed. It looks as if a restored track is dated by a late report, while the node's clock is not yet confirmed, so that later sightings begin a second track.

**Fix.** None was tried. No bound was changed.

**Tests.** Both tests in tests/faults/open_bugs_test.cpp, expected to fail. They search that script's seeds, since a pinned seed stops failing when the service changes:
three of eight did so within a few commits.
