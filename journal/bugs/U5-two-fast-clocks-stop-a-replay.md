# U5: two fast clocks make `replay` refuse everyone else

Found by a tester of 0.4.0.

- **How it showed:** In a recording with no `arrives`, 2 of 40 vehicles kept GPS time. `replay` refused 7,599 of 7,999 reports as late, and exited with 0.
- **Cause:** `Replay::feed` compared a report only with the next, so two fast ones in a row moved its clock for good.
- **Fix:** `records::Timeline` now gives every reader the same arrivals. A line moves time on only if most of the senders that follow it agree, and any other arrives with the line before it. One vote for each sender, and not for each line, keeps a burst from outvoting the rest. A first version gave every tie to the slower clock, and one stray line then stalled a lone vehicle, so a tie goes to the clock that time has been following. A wrong clock that reports alone for the first 128 lines still sets the time.
- **Test:** `test_replay_refuses_nobody_for_the_fast_clocks_of_others` in tests/live/test_recording_order.py.
