# JE5: a car is flagged for a far person who walks behind a bus shelter

Found by a tester of G19's fix. It is a regression: the program from before that fix passes.

**Promise.** An honest vehicle keeps its weight.

**How it showed.** A person walks behind an unmapped shelter 4 m wide, 35 m from an exact sensor, which is flagged. At 20 m that was so before too. It is a case of the cost in [a sensor's own record](../a-sensors-own-record.md): a hider sends the same reports.

**Control.** With the shelter elsewhere, nobody is flagged.

**Cause,** from reading the code. While `record_holds`, `Scales::plain_strength` makes no allowance for range.

**Fix.** None. `test_a_person_behind_an_unmapped_shelter_and_one_that_is_hidden` shows that the recordings are identical, so to spare it would free every exact hider of a far person.

**Test.** `test_a_far_person_who_passes_a_bus_shelter_gets_nobody_flagged` in tests/live/test_open_trains_and_screens.py.
