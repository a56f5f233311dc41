# FL1: the test rig fails when a node's thread ends as it is read

Found by repeating `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs`, which failed once in about 60 runs.

**Cause.** A restarted node draws its areas on a thread that ends soon after. `cpu_s` in tests/live/trial.py listed a node's threads and then read each, and raised `FileNotFoundError` for one that had ended in between.
tests/live/test_crowd.py set each thread's cores in the same way. The product was not at fault.

**Fix.** Both pass over a thread that has ended. No limit, timing or workload changes.
