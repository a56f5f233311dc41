# OB12: a change of the directory's own role is said to have reached no node

Found by a tester of the operator's tools. It is open, and loses nothing.

**Promise.** A publication exits with 1 if no running node took it (docs/runbook.md).

**How it showed.** `operators role admin reviewer`, in that operator's own directory, takes 20 s, says that the file is in use on 0 of 3 nodes, and exits with 1. All the nodes are up.

**Control.** Changing another operator's role exits with 0 at once.

**Cause.** Not traced. A node that takes the file breaks that operator's links, in `node/sessions.cpp`, which is probably why `Publication::await_spread` hears of no node that has it.

**Test.** `test_a_change_of_ones_own_role_is_said_to_be_in_force`, in `tests/live/test_open_operators_records.py`, expected to fail.
