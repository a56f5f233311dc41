# XO7: a clear with an empty filter takes every vehicle's flags

Found by an independent tester. It is what is left of [M14](m14-vehicle-filter-names-nothing.md).

**Promise.** A filter that names something unknown is an error, and "a `--vehicle` that names nothing exits with 2".

**How it showed.** `flags clear --vehicle "" --open --reason TEXT`, as a script gives when its variable is unset, cleared both of two liars and exited with 0. A clear can't be undone.
`flags list --vehicle ""` lists every flag. By the code, `--group ""`, which could be meant as "in no group", and the other filters do the same.
`revoke --node ""` and `revoke --operator ""` publish a file that revokes nobody, and exit with 0. It showed in every run.

**Control.** With a name that is not enrolled, nothing is cleared.

**Cause.** `FlagFilter` and the options of `flags` and `revoke` use the empty string for an option that was not given.

**Fix.** Once the command line is parsed, an empty value for any option is an error. Only the group and make of `enrol` and `rekey` take one, which means none.

**Test.** `test_an_empty_value_does_not_pass_for_an_option_that_was_left_out` in `tests/live/test_settings.py`.
