# H3: a simulator's seed is no regression test

Found by an audit of the tests. It is open.

**Cause.** One generator draws the faults, each message's delay and the product's own numbers, so one message more makes each seed another story.

**Tried.** The commit "Try dice of their own for the simulator's network, machines and sensors" gave each a stream. That redraws every run once. All of the simulator's seeds in CI passed, and so did 671 of the 672 scripted tests.
`ARestartDuringADelayMisplacesNothingOnceTheDelayEnds/6` had the truck 1.002 m out during the delay, where 1 m is allowed. That was not traced, and neither the limit nor the draw may be changed to pass it, so the commit is reverted until it is.
