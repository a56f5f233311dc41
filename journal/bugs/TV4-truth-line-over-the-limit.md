# TV4: `check` refuses the truth that `simulate` writes for a large city

Found by a tester of 0.4.0.

- **Promise:** `simulate` writes a scenario's truth, and `check` scores a log against it.
- **How it showed:** for scenarios/metropolis.toml each line of the truth has 47 MB. `check --truth` exits with 2: "the line is over 16 MiB long". So promise 5 can't be checked from files at that size. Four of its ten districts are enough.
- **How often:** 3 runs of 3.
- **Control:** one district is read, and so is the whole city's log without `--truth`.
- **Cause:** a line of the truth holds every real object of the city, and src/common/records/truth_file.cpp reads it with the `LineReader` and `parse_json` that have a report's limit, `kMaxLineBytes`.
- **Fix:** A line of the truth may have 512 MiB.
- **Test:** `test_check_reads_the_truth_that_simulate_wrote` in tests/live/test_check_verdicts.py.
