# RA5: a failing radio gets honest thinned senders flagged

Found by a tester of 0.6.0.

**How it showed.** With the radio out for half of each second, five to eight of twelve were flagged. It is what was left of IC1.

**Cause.** Fusion guessed at losses from the gaps between dates, which a hider can choose, and so forgave only two listings in a row.

**Fix.** Fusion is given each report's sequence number. After a skipped number, a new run of misses waits until 1.15 s of reports have come unbroken, and after 1.5 s of that the sender's misses are no votes.
A hider can skip numbers too, so a vehicle whose waiting time would convict it has no weight (`is_overdue`).

**Cost.** An honest sender whose listings of a truck keep being lost has no weight meanwhile.

**Left.** Recordings, and reports that a region forwards to the holder, have no numbers. A gateway's senders keep GW2's rule.

**Test.** `FlutteringRadio` and `OfTheRadioAccuseNoThinnedSender` in tests/fusion/outage_test.cpp. Among liars, a witness was accused in about 100 of 1,728 trials before, and is in none now.

`test_a_replay_of_a_failing_radio_accuses_no_thinned_sender` in tests/live/test_open_accusations.py shows what is left for recordings, and is expected to fail.
