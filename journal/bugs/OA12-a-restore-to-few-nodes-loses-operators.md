# OA12: a restore to far fewer nodes lost its operators

Found by a tester of 0.6.0.

**How it showed.** After 18 nodes became one, another directory never found it, and an old node that dialled it did not stop.

**Cause.** A link's greeting has room for 16 predecessors, and the caller wanted the one that it had dialled among them.

**Fix.** A caller takes any heir that the authority has signed and that it does not know, since it takes nothing from it but a signed file. For callers of 0.6.0, a node greets with the succession that names the last node at its address.

**Test.** `test_the_heir_of_many_is_found_by_operators_and_stops_old_nodes` in `tests/live/test_after_a_restore.py`.
