# XV6: `drive` loses a clearing in a short break of its link, and `check` then calls promise 2 broken

Found by an independent tester.

- **Promise:** a log has each flag and flag event, or `drive` says what it lacks and exits with 1. `check` exits with 0 if the promises were kept.
- **How it shows:** `drive`'s links to the nodes are reset, and are down for about half a second. Meanwhile an operator on another machine clears a flag. The log has no `flag_event`,
  and `drive` exits with 0. `check` then says that "a vehicle lost a flag that was neither cleared nor worked off", and that it kept its old weight, and exits with 1. The cluster did nothing wrong.
- **How often:** 7 runs of 7.
- **Control:** if the flag is cleared just before the same break, `check` passes.
- **Cause,** from reading: a new subscription is sent the region's stored flags (`Leadership::publish_stored_flags`), and not their events. `FeedGaps` names no hole of under 2 s.
- **Fix:** a new subscriber is sent the stored events with the flags, and so is everyone at a change of leader. `drive` and `fleet` keep each once. Scenes that the break cost are counted, as in [XV8](XV8-a-slow-link-thins-drives-log.md).
- **Test:** `test_check_blames_nobody_for_a_flag_cleared_while_drives_link_was_down` in tests/live/test_lost_feed.py.
