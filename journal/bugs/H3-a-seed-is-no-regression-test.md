# H3: a simulator's seed is no regression test

Found by an audit of the tests.

**Cause.** One generator drew the faults, each message's delay and the product's own numbers, so one message more made each seed another story.

**Fix.** The story, the network, the machines and the sensors have dice of their own. A seed keeps its story and its first faults when the product changes. Later faults can still differ, where they are aimed by the product's state, such as at whoever leads.

**A first try was reverted,** since `ARestartDuringADelayMisplacesNothingOnceTheDelayEnds/6` then had the truck 1.002 m out. That was a real bug: [VX9](VX9-an-old-challenge-confirms-a-fast-clock.md).
