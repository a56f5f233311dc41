# KT6: the manual did not say that `replay` can judge otherwise than the cluster did

Found by a developer, from a tester's lead.

- **How it showed:** a vehicle is enrolled with `min_range_m` 60, claims 12 m, and leaves out a truck at 30 m. The cluster flags it. `replay` of what `record` wrote does not.
- **Cause:** a recording holds reports, groups and makes, and nothing else of the cluster's state. Only docs/calibration.md said so.
- **Fix:** docs/console.md now says what a recording lacks. No page promised the same flags, so the programs are unchanged, and there is no test. Recording profiles would be a new field of the format.
