# TO11: a published model misses its make if a letter beyond ASCII differs in case

Found by a tester of 0.4.0.

**Promise.** Makes ignore letter case and spare spaces, and each make is judged by its own model.

**How it showed.** A vehicle is enrolled with the make "öko drive", and a model for "Öko Drive" is published. `publish` exits with 0, and `status` shows that the
enrolled make is still judged by the built-in model, in 2 runs of 2.

**Control.** A model for "öKO Drive" applies.

**Cause.** Enrolment and trials match makes by `cluster::folded`. A model is found by `make_id` (src/common/base/ids.cpp), which lowers only ASCII
letters and keeps spare spaces, and `publish` does not give a model's makes their enrolled spelling.

**Fix.** A publication gives each of the model's makes its enrolled spelling, and a make that is enrolled later takes the model's.

**Test.** `test_a_model_applies_to_its_make_however_that_is_spelled` in `tests/live/test_publishing.py`.
