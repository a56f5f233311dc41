# RC4: while a node is stopped in good order, a planned handover marks scenes for 8 s, and the neighbours' too

Found by a tester of the fixes. It came with [H2's fix](H2-a-rejecting-firewall.md). It errs on the safe side, but a mark excuses any missing object.

**The promise.** A planned handover marks only the region's own scenes, for 250 ms. A node that is stopped with SIGTERM says so, and marks nothing.

**How it showed.** Five nodes serve four regions in a row. One node gets SIGTERM, and 2 s later another is drained. The region that is handed over and both its neighbours each give 83 marked scenes in a row. With four nodes
two regions do. It showed in every run. In 0.4.0 the same steps mark 2 scenes of one region.

**Control.** The drain alone marks 2 scenes, of the region itself. SIGTERM alone marks 3. But in 1 run of 12 of the test, the drain alone also marked 81 of the neighbour's
scenes. That run was not traced. `Leadership::watch_members` would do so if the drained node left the roster before it had been told that it is a standby.

**Cause.** `Router::has_left` (host/router.h) honours a farewell only in the epoch that it names. The handover begins a new one, so `Leadership::lease_end` gives the stopped node a whole lease from the
takeover. The old leader knew that it had granted none since the farewell, and does not pass that on.

**Fix.** A leader whose epoch ends tells the members which of them hold no lease. Only the next epoch's leader can have granted one since, and it knows whether it has. That also covers a dead machine whose lease has run out.

The drain that marked scenes by itself had the cause that was guessed, and showed in 1 of 8 simulated drains. A node that loses its seat now gives up its lease, and says farewell.

**Tests.** `Scripted.AHandoverMarksAsLittleWhileAMemberIsLongGoneOrKnownToHaveStopped`, `Scripted.ADrainMarksScenesOnlyForItsHandovers`, and
`test_a_handover_marks_no_neighbour_while_a_member_is_stopped_in_good_order` in tests/live/test_handover_marks.py.
