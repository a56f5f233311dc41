# DC9: an open page keeps an erased witness of an earlier moment

Found by a tester of CA1's fix. It is what is left of CA1, so 0.6.0 has it too.

**Promise.** `erase` removes a vehicle's name from others' evidence (docs/privacy.md).

**How it showed.** A witness fell silent between a lie's start and its flag. It was erased while the flag's page was open, and the evidence's first moments went on naming it.

**Control.** A witness that stays until the flag is forgotten.

**Cause.** `evidenceView` fetches again only if `witnessed_by` changes, which lacks the witnesses that had left.

**Test.** `test_an_open_page_forgets_an_erased_witness_that_left_before_the_flag` in `tests/live/test_odd_records.py`.

**Fix.** The page fetches its evidence again with each new cluster file.
