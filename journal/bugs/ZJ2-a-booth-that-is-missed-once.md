# ZJ2: one missed report of a booth gets a vehicle flagged for the person behind it

Found by an independent tester, with `replay`. It is what is left of [YJ6](YJ6-a-person-behind-real-clutter.md). 0.4.0 does not have it.

**The promise.** Benign false flags stay below 2%.

**How it shows.** An honest vehicle alone lists a real booth, and a person walks behind it at 0.8 m/s. Its sensor misses the booth in one report, just as she passes out of sight. It lists the
booth in every other report, and is flagged as a hider about 3 s later. With the booth missed at random in one report of ten, it was flagged in 4 of 12 runs, and by 0.4.0 in none.

**Control.** Nobody is accused if the booth is never missed, if it is missed 0.2 s later, or if all list it.

**Cause,** from reading. The booth excuses nothing in the report that lacks it, nor in the next, where `is_new_clutter` takes it to have just appeared. A run of misses begins there.
`LoneClutter::hides` gives no excuse to a run that has begun, so that run goes on for as long as she is hidden.

**Fix.** Clutter that has been tracked for a second is still there in the few reports that lack it, and is not new when it comes back (`has_blinked`). Clutter that is invented as a miss begins still excuses nothing.

**Tests.** `test_a_booth_is_missed_once_as_a_person_walks_behind_it` and `test_a_booth_that_is_missed_at_random` in `tests/live/test_lone_sightings.py`.
