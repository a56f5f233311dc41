# RA5: a failing radio gets honest thinned senders flagged

Found by a tester of 0.6.0.

**How it showed.** With the radio out for half of each second, five to eight of twelve were flagged. It is what was left of IC1.

**Cause.** Fusion guessed at losses from the gaps between dates, which a hider can choose, and so forgave only two listings in a row.

**Fix.** Fusion is given each report's sequence number. After a skipped number, a new run of misses waits until 1.15 s of reports have come unbroken, and after 1.5 s of that the sender's misses are no votes.
A hider can skip numbers too, so a vehicle whose waiting time would convict it has no weight (`is_overdue`).

**Cost.** An honest sender whose listings of a truck keep being lost has no weight meanwhile.

**Left.** Reports that a region forwards to the holder have no numbers. A gateway's senders keep GW2's rule.

**Test.** `FlutteringRadio` and `OfTheRadioAccuseNoThinnedSender` in tests/fusion/outage_test.cpp. Among liars, a witness was accused in about 100 of 1,728 trials before, and is in none now.

## Recordings

They have no numbers either, so a `replay` still accused such a sender. A field for them would not mend the recordings that people have, so `RadioGaps` reads losses from the dates of a sender whose rate is steady,
and `replay` and `drive` skip a number for them. A liar gains nothing that it could not take live.

These figures are from `evaluate --only fleet/raycast/lossy/default --seed 900 --drives 2 --seconds 60 --lie-runs 8 --lie-seconds 60`, where thinned senders lose 4 to 25% of their reports at random. The samples are small.

| gaps that skip a number | the periodic outage accuses | honest time with no trust | hidden trucks in 3 s | phantom people in 3 s | honest accused among liars |
| --- | --- | --- | --- | --- | --- |
| none | yes | 0.66% | 9 of 18 | 22 of 25 | 3 |
| all, as live | no | 1.33% | 8 of 19 | 20 of 25 | 4 |
| those that recur twice at a list's period (chosen) | no | 0.98% | 8 of 19 | 21 of 25 | 4 |

A hider that withholds every report in which the truck is due sends what such an honest sender does. In a replay it now loses its weight within 5 s and gets no flag, where it was flagged as soon.
A sender that pauses whenever nothing is due has no steady rate, so its losses still don't show. The tests are in tests/live/test_played_as_recorded.py.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
