# KT7: a group of spaces alone puts a whole recording in one group

Found by a developer, from a tester's lead.

- **How it showed:** with `"group": " "` in every line of 20 s of the town, `replay` flags nobody. Without it, three liars are flagged.
- **Cause:** groups and makes ignore spare spaces, but one of spaces alone was kept as a name. `enrol --group " "` did the same.
- **Fix:** both readers take it for none. A vehicle that is enrolled in such a group stays there until `rekey NAME --group ""`.
- **Tests:** `test_replay_takes_spellings_of_a_group_for_one_group` and `test_enrol_takes_a_group_or_make_of_spaces_for_none` in tests/live/test_recorded_names.py.
