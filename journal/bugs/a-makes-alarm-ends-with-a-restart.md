# A make's alarm ends with a restart

**Cause.** Both its flags and its hours of driving were counted in each node's memory.

**Options.** Counting stored flags against the hours that nodes remember would alarm after every rolling restart, with an hour's flags against a minute's driving. Storing the hours needs a new table in every region's record.
But in ten minutes each enrolled vehicle makes at most one drive, so the stored flags of any ten minutes, against the enrolled vehicles, never overstate the rate. That is now a second way to raise the alarm.

**Left.** If few of a make's enrolled vehicles drive, only the nodes' counts show its rate, and a restart still ends that alarm until more are flagged.

**Tests.** The first two of tests/live/test_true_advice.py.
