# RH1: a clear that was refused is carried out later

Found by an independent tester of the core, in the change for [KO1](KO1-a-clear-lands-on-a-homes-old-copy.md).

**Promise.** No failure clears a flag, and pausing a node never makes an answer wrong. An order whose fate is unknown says "may or may not be on the record".

**How it showed.** On seven nodes, a flag is confirmed and the power fails. Five nodes return, so some regions stay stuck, and one of the five then stalls. A clear in the console is plainly refused: "its home has restarted, and region r2 ... has not answered since".
The other two nodes return, and the flag is still in force. When the stalled node goes on, the confirmed flag is cleared, however long ago the operator was told that it was not.
The same happens on three nodes with the refusal for an erased vehicle, once `rekey` has admitted it again. With no pause, the flag stays.

**Cause.** `OperatorClient::ask_any` gives the order to one node after another, 700 ms apart, and `Desk::inquire` reports the last one's refusal as final. A node that did not answer still has its copy, and an order never expires.
That was safe while a refused order could never become valid. Three refusals now pass by themselves: a home that awaits a region, an erased vehicle, and a region that lacks commits (not tried).
[OA7](OA7-a-viewer-clears-through-a-paused-node.md) was the same mistake for roles.

**Open.** A refusal could count as a decision that came first, or an order could expire. At the least, a refusal after an unanswered turn is "may or may not".
`test_a_clear_that_was_refused_is_not_carried_out_once_the_cause_has_passed` in `tests/live/test_open_late_orders.py` is expected to fail.
