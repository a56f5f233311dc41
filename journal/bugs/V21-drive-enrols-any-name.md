# V21: `drive` enrols names that `enrol` refuses, and five bad lines can block every later `revoke`

Found by a tester of 0.4.0.

**How it showed.** It enrolled a name of 81 bytes, and two Unicode forms of one name as two vehicles. After five names of 14 MB, the cluster file was over its limit for good.

**Cause.** `drive` wrote to the registry without `enrol`'s checks, and every publication took in the whole registry.

**Fix.** Both call `fault_in_names`, and `drive` names such lines as refused. A publication leaves out such names where a directory already has them.

The tester's script still reports the bug, since it takes status 2 from `rekey` of the 81-byte name for the fault. That name is now never enrolled, and names
may have 80 bytes, so the refusal is right. The script's other half, the revocation, passes.

**Tests.** `test_drive_enrols_only_what_enrol_would` and `test_huge_names_in_the_directory_block_no_revocation` in `tests/live/test_recorded_names.py`.
