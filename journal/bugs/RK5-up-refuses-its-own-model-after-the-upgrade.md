# RK5: after the upgrade, the founding `up` refuses the model that it founded the cluster with

Found by a tester of the fixes.

**Promise.** The command that founded a cluster also restarts it. Makes ignore letter case.

**How it showed.** 0.4.0 founds a cluster with `up --sensor-model` and a model for "Acme", and enrols a vehicle of the make "acme".
After the upgrade's `publish` and a `down`, the same `up` exits with 2, says that "this cluster has another sensor model", and starts
no node. It showed in every run. `up` without the option should still work.

**Control.** With the make enrolled as "Acme", it starts.

**0.4.0** does not have it. It comes of the fixes for TO11 and M8 together.

**Cause.** Every publication gives the model's makes their enrolled spelling (`spell_as_enrolled` in
src/tools/admin/publication.cpp). `require_same` (src/tools/cli/up.cpp) compares the models' text, and finds no act that changed the model.

**Fix.** `up` gives both models the enrolled spelling before it compares them. The fault came back when some built-in limits changed, since 0.4.0 had stored the
model with its own in every gap. So `up` also reads the file with those. It came back once more when the usual rate of long ghosts changed, and the test caught that.

**Test.** `test_the_founding_command_restarts_a_cluster_whose_make_is_spelled_otherwise` in `tests/live/test_kept_cluster_files.py`, and
`test_the_founding_command_restarts_an_upgraded_cluster` in `tests/live/test_from_0_4_0.py`, which needs the program of 0.4.0.
