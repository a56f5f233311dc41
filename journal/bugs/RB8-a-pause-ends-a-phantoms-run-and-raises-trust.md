# RB8: one pause of the nodes ends a phantom's run, and can raise its inventor's trust

Found by a tester of the core, in a record of clients' requests under random faults.

**Promise.** No failure raises a vehicle's trust, and an outage in the middle of a lie adds at most half a second to its catch (docs/promises.md).

**How it showed.** In the record, two inventors among witnesses at 1 Hz rose from 0.5 to 0.6 after every node was paused for 4 s. Two smaller cases on three live nodes have whole lists at 10 Hz,
and a pause of 7 s that begins just under 2 s into the lie.

- All drive round a bend at 5 m/s. In each of 12 parties the catch took over 2 s more after the pause, and in 5 the liar first rose from 0.5 to 0.6. With slow witnesses, trust rose in each of 4 more runs.
- A phantom car stops 16 m behind a parked one during the pause. Its inventor is flagged 2.0 to 2.4 s after the pause, as if it had just begun. 3 runs of 3.

**Control.** With no pause, no trust rises. With the parked car out of the phantom's way, the flag comes 0.7 s after the pause.

**Cause,** from reading the code. `Update::adrift_pair_for` (trust/pairs.cpp) gives up if `nearest_look` finds any listed object where the phantom would have been, even one that all the witnesses see.
`Update::follow` then moves the pair to that object and ends its run, and later drops its peak. The phantom begins a new pair. That the bend's case is the same was not traced.

**Fix.** A phantom's pair that is adrift is not moved to anything that a witness sees, and waits 4 s for its phantom. On the bend no trust rises now, and the catch comes within 0.8 s of the pause.

**Tests.** `test_a_pause_loses_no_run_about_a_phantom_that_stops_behind_a_car` in `tests/live/test_open_flags_and_fleets.py`. It shows the lost run, and not the rise.
