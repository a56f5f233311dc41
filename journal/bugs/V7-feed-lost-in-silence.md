# V7: `record` and `drive` lose their feed in silence

Found by a tester of 0.4.0.

**How it showed.** The operator's link to a leader was cut for 12 s while vehicles were served. Both outputs lacked that time, and both commands exited with 0.

**Cause.** The operator's client subscribed again and told nobody.

**Fix.** For `record`, see [U1](U1-record-loses-reports.md). `drive` and `fleet` know which frames their vehicles got. `FeedGaps` compares those with the feed's, and if over
2 s of answers in a row have no scene in the log, the command says how much is missing and exits with 1. A shorter hole is not named, since a leader
that dies leaves one too.

**Test.** `tests/live/test_lost_feed.py`.
