# RJ10: racing dates shake a run off in a restart

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of J3 and TC3.

**The promise.** An outage adds at most half a second to a catch, a run of disagreement carries on after a takeover, and no failure lets a liar launder its record.

**How it showed.** Five cars drive at 14 m/s. One hides a truck, and its dates run 60 times too fast. After 1.5 s of the lie all three nodes are stopped and started again. The run
begins anew, and the catch takes 3.5 to 4.3 s of judged time. It showed in 5 runs of 5, and in one with dates that run backwards.

**Control.** With true dates the catch takes 2.3 s. So it does with racing dates if only the leader is killed.

**Cause,** from reading the code. A node that has just started has an unconfirmed clock, and `JudgeClock::mark_from` then takes how far objects have moved from the
vehicle's own two dates. They carry the pair far from its truck. A handoff to or from any node with an unconfirmed clock should do the same.

**Fix.** Such a node can't tell a vehicle whose dates leapt from its own clock being slow, so it does not choose. Where the two absences differ, the pair is [adrift](TC3-a-long-outage-loses-a-moving-lie.md) by as far as its object goes in the difference.

Not judging a postdated report until the clock was confirmed was considered. A node with a slow clock and too few vehicles to correct it would then judge nobody.

**Test.** `test_racing_dates_do_not_shake_a_run_off_in_a_restart` in tests/live/test_false_dates_in_a_restart.py, with dates that race and dates that run backwards.
