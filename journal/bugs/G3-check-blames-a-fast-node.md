# G3: `check` blames a fast node that starts cold

Found by a tester of 0.4.0.

- **How it showed:** A node started with its clock 0.35 s fast, and marked its first scenes stale. `check` found an object missing, also with `--wrong-clocks`.
- **Cause:** `CoverCheck` went by a stale scene's date to tell whether it was made after a report.
- **Fix:** A stale scene of another segment no longer counts as made after a report by its date. Frame numbers still do, and so do fresh scenes' dates.
- **Test:** `test_the_date_of_a_stale_scene_is_not_held_against_it` in tests/live/test_check_verdicts.py.
