# RH1: a clear that was refused is carried out later

Found by an independent tester of the core, in the change for [KO1](KO1-a-clear-lands-on-a-homes-old-copy.md).

**Promise.** No failure clears a flag, and pausing a node never makes an answer wrong. An order whose fate is unknown says "may or may not be on the record".

**How it showed.** On seven nodes, a flag is confirmed and the power fails. Five nodes return, so some regions stay stuck, and one of the five then stalls. A clear in the console is plainly refused: "its home has restarted, and region r2 ... has not answered since".
The other two nodes return, and the flag is still in force. When the stalled node goes on, the confirmed flag is cleared, however long ago the operator was told that it was not.
The same happens on three nodes with the refusal for an erased vehicle, once `rekey` has admitted it again. With no pause, the flag stays.

**Cause.** `OperatorClient::ask_any` gives the order to one node after another, 700 ms apart, and `Desk::inquire` reports the last one's refusal as final. A node that did not answer still has its copy, and an order never expires.
That was safe while a refused order could never become valid. Three refusals now pass by themselves: a home that awaits a region, an erased vehicle, and a region that lacks commits (not tried).
[OA7](OA7-a-viewer-clears-through-a-paused-node.md) was the same mistake for roles.

**Fix.** A decision goes first to the node that has just answered about the dossier, so one that is paused or cut off gets no copy. If a turn still goes unanswered, a later refusal adds that the order "may or may not be on the record later".

Counting a refusal as a decision was not built, since two of the three are given at a copy that may be old, and its count decides a merge. An order that expires needs a new message, and a clock that all its nodes trust.

**Left.** A node that stalls between the question and the order still passes it on later. The operator has then been told so, and a hold stops it.

**Tests.** tests/live/test_open_late_orders.py, which failed without the fix. The power cut's form passed once by hand. The added sentence has no test: among random pauses, 14 of 325 refusals had it.
