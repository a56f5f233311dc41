# M6 and M7: a command reset a setting that it did not name

Found by a tester of 0.4.0.

**How it showed.** Any `publish` turned off `--hold-all-flags` (M6). `rekey NAME` and a second `enrol NAME` cleared `thinned` (M7).

**Cause.** Both flags were bound to a `std::optional<bool>`. CLI11 2.1 takes such a variable for a counter and sets it to 0 as
the flag is declared, so it was never empty. No other flag is bound to an optional, and options that take a value are not affected.

**Fix.** `add_switch` sets the optional from a callback, which runs only if the flag or its opposite is given.

**Test.** `tests/live/test_settings.py`.
