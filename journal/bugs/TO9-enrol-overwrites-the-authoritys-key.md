# TO9: `enrol` can write a vehicle's credentials over the authority's key

Found by a tester of 0.4.0.

**Promise.** `enrol` writes one `NAME.key` for each vehicle. Without `authority.key`, nothing can be changed.

**How it showed.** `enrol authority --dir D --out D` exits with 0, and `D/authority.key` is then a vehicle's credentials, in 3 runs of 3. The next
`enrol` fails, and only a backup mends it. A vehicle named `operator` should take `operator.key` in the same way.

**Control.** With another name, the key stays.

**Cause.** `issue` (src/tools/admin/enrolment.cpp) replaces whatever file has the name, without asking what kind of key it holds.

**Fix.** `enrol` and `rekey` change nothing if a file that they would write holds the authority's or an operator's key.

**Test.** `test_enrolling_leaves_the_authoritys_key_alone` in `tests/live/test_publishing.py`.
