# RD7: `--out` may name a file of the cluster's directory, and destroys it

Found by a tester of the fixes.

**Promise.** No command writes over a file that it reads.

**How it showed.** `drive --dir D --out D/vehicles.jsonl` writes its log over the record of enrolments, and exits with 0. `record` empties the same file.
`audit --out D/operator.key` writes over the key that it has just used, and `audit --out D/authority.key` over the authority's, with status 0. It shows every time.
"vehicles.jsonl" is a likely name for a recording.

**Control.** With any other name the directory is left alone, and `drive` refuses an `--out` that names its `--reports`.

**0.4.0** has it. This is what is left of [U7](U7-output-destroys-input.md).

**Cause.** `record` and `audit` don't call `require_apart`, and `drive` gives it only the recording. None counts the files under `--dir` as inputs.

**Fix.** `drive`, `fleet`, `record` and `audit` count every file that the cluster keeps in its directory as an input.

**Test.** `test_no_output_destroys_a_file_that_the_command_reads` in `tests/live/test_inputs_kept.py`.
