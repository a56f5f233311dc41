# RK6: an operator who was idle while every node was replaced is locked out

Found by a tester of the fixes.

**Promise.** Every command that talks to the nodes first gets the newest cluster file. `status` says what is wrong and what to do.

**How it showed.** There is no fault. A second operator is added, and runs no command while the three nodes are replaced in turn, at
their old addresses. Their `status` then calls a healthy cluster dead, with "0 of 6 regions are served", and advises starting or
replacing the nodes. `flags list` and `audit` get no answer. It showed in every run. Nothing tells them to copy a newer `cluster`.

**Control.** If they run `status` between the replacements, they keep up.

**0.4.0** has it too: it is what is left of W19.

**Cause.** An operator's client dials only the keys that its own file lists (`Mesh::dial` in src/service/link/mesh.cpp). A new node
proves its succession to vehicles, but not on a link.

**Fix.** A node's welcome carries its succession, which the authority signed. A caller that finds such an heir at the address of the node
that it dialled links to it, for cluster files alone, and then knows it. Taking a file from any key at that address was rejected: a
stranger's announcements would hold up operators' orders, and its pieces would fill memory.

If every address in the operator's file has been given up, nothing can be dialled, and they must be given a newer `cluster`.
No design avoids that: the file is all that a command knows of where nodes are, and no node knows where an operator is. `status` now says so when no node answers,
which `test_an_operator_whose_nodes_have_all_moved_is_told_to_copy_a_newer_file` checks.

**Test.** `test_an_idle_operator_finds_the_nodes_that_replaced_theirs` in `tests/live/test_old_cluster_files.py`, and `HeirTest` in
`tests/link/mesh_test.cpp`.
