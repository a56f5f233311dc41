# TO6: a cluster that 0.2.0 founded takes 3.9 s to catch a pedestrian's hider

Found by a tester of 0.4.0.

**Promise.** A vehicle that steadily hides an object is caught within 3 s. The built-in limit for a hidden pedestrian is 2.7 s.

**How it showed.** 0.2.0 founds a cluster with no sensor model, and the documented upgrade is followed. One of five vehicles with exact sensors
then hides a pedestrian in clear view. It is flagged after 3.9 s, in 2 runs of 2. `status` gives the default make's model a version, `cdcee645`,
where a new cluster has `built-in`. No document says to publish a model after the upgrade, unless one was fitted.

**Control.** If 0.3.0 founds the cluster, the flag comes within 3 s.

**Cause.** A cluster file of format 1 holds its release's defaults as numbers. `read_format_1` (src/service/trust/sensor_model_file.cpp) scales today's
limits by each number's ratio to the defaults of 0.3.0, so those of 0.2.0 pass for a fitted model, and the next `publish` stores it. By the same sums,
a phantom pedestrian convicts in 2.28 s, not 2.55, and a hidden rider in 2.67 s, not 4, which should flag more honest vehicles. 0.1.0 was not tried.

**Fix.** A cluster file of format 1 whose model has the defaults of 0.1.0 or 0.2.0 has the built-in model. One that 0.4.0 has already
signed again holds the scaled numbers, and needs `publish --sensor-model` with a model that has no makes.

**Test.** `tests/cluster/cluster_file_test.cpp`, and `tests/live/test_upgraded_model.py`, which needs the program of 0.2.0 in `HARBORLINE_RELEASED`.
