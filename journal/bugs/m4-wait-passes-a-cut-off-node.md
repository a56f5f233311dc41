# M4: `status --wait` returned 0 with a node cut off from its peers

Found by a tester of 0.4.0.

**How it showed.** The operator then stopped another of three nodes, and every region stopped.

**Cause.** Any replica that answered the operator, and was neither recovering nor out, counted as working.

**Fix.** It must lead or follow, must not have given up on its leader, and must not be among those that the leader waits for.

**Tests.** `tests/live/test_quorum_guards.py` and `tests/admin/survey_test.cpp`.
