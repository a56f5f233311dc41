# J34: a phantom in a long box is never caught

Found by a tester of 0.4.0.

**How it showed.** The phantom pedestrian's box was 8 m long, and reached a real one.

**Cause, from reading.** `excuse_groups` takes the liar's word that the box is a group, and excuses each witness that lists a person in it.

**Fix.** None yet.

**Test.** `test_a_phantom_in_a_box_that_reaches_a_real_person` in `tests/live/test_open_excuses.py`, expected to fail.
