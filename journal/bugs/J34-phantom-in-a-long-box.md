# J34: a phantom in a long box is never caught

Found by a tester of 0.4.0.

**How it showed.** The phantom pedestrian's box was 8 m long, and reached a real one.

**Cause.** `excuse_groups` takes the liar's word that the box is a group, and excuses each witness that lists a person in it.

**Fix.** One vehicle's group excuses a witness only if the people who are seen in it fill it, with no gap of over 2.5 m. A box that reaches 2.7 m beyond a real
object is no copy of that object, however near their centres are.

**Test.** `test_a_phantom_in_a_box_that_reaches_a_real_person` in `tests/live/test_matching.py`.
