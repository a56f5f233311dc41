# RL3: a clerk knows nothing of lost reports

A tester's lead from reading, which a developer reproduced in a region's unit test. It breaks promise 5 (D3), and was never released.

**How it showed.** A neighbour is cut off. One vehicle lists a person, two lack her, and the node drops every report of a fourth that stands beside her. After the cut the neighbour turns out to have had nobody there.
With one engine nobody is flagged, since a seconder may have been lost. With four, the lister was flagged whenever a clerk judged it.

**Cause.** `Coverage::review` asks when reports were last lost. Drops, rivals and takeovers are noted only in the chief's coverage.

**Fix.** `Panel::lack_beyond` tells the clerks that too, with the vehicles that are missing.

**Test.** `Panel.NoDeskConvictsForATimeInWhichReportsWereLost`, which failed without the fix.
