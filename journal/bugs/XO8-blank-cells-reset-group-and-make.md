# XO8: `rekey --csv` takes a vehicle out of its group and its trial for a blank cell

Found by an independent tester. It is what is left of [M7](M6-M7-unnamed-settings.md).

**Promise.** "A setting that a command doesn't name stays as it is." Vehicles of one group are not independent witnesses, and those on trial have no weight.

**How it showed.** A bus has a group and a make that is on trial. It is rekeyed from a list that has the usual columns, with only its name filled in. It stays `thinned`, but has no group and
the default make, and the command exits with 0. So it is no longer on trial, and counts as independent of the other buses. It showed in every run.

**Control.** If the list lacks those two columns, both are kept.

**Cause.** `application_in` in src/tools/admin/fleet_list.cpp skips a blank `station`, `thinned` or profile cell, and takes a blank `group` or `make` for a value.

**Fix.** One function reads every optional cell, and a blank one says nothing.

**Test.** `test_rekeying_from_a_list_keeps_what_its_blank_cells_leave_unsaid` in `tests/live/test_settings.py`.
