# OB12: a change of the directory's own role is said to have reached no node

Found by a tester of the operator's tools. It loses nothing.

**Promise.** A publication exits with 1 if no running node took it (docs/runbook.md).

**How it showed.** `operators role admin reviewer`, in that operator's own directory, takes 20 s, says that the file is in use on 0 of 3 nodes, and exits with 1. All the nodes are up.

**Control.** Changing another operator's role exits with 0 at once.

**Cause.** A node that takes the file breaks that operator's links, in `node/sessions.cpp`, which is why `Publication::await_spread` hears of no node that has it.

**Fix.** The links broke during a survey, and a survey that no node answers ended the wait. A publication now gives a node that answered before it 2 s to answer again.

**Test.** `test_a_change_of_ones_own_role_is_said_to_be_in_force`, in `tests/live/test_open_operators_records.py`.
