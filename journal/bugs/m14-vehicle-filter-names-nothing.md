# M14: a `--vehicle` filter that named nothing was no error

Found by a tester of 0.4.0.

**How it showed.** `flags hold --vehicle Bus` exited with 0 and held nothing, where the vehicle was `bus`.

**Cause.** The vehicle was not among the filters that were checked.

**Fix.** A vehicle that is neither enrolled nor flagged is an error.

**Test.** `test_the_command_line_counts_holds_and_confirms_by_make_and_place` in `tests/live/test_flag_review.py`, which had expected an empty list.
