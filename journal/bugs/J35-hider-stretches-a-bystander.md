# J35: a hider that stretches a bystander is never caught

Found by a tester of 0.4.0.

**How it showed.** It hid a pedestrian, and listed another, 4 m away, as 8 m long.

**Cause.** `excuse_groups` excuses the miss, and a pedestrian's size is never judged.

**Fix.** A group's box stands for the people in it only if steps of under 2.5 m link them all.

The first attempt excused those linked to the person nearest the box's centre. A box midway between two people then stood for each by turns, and neither miss lasted.
A lone sighting did the same as a moved person, so it now keeps away from an object that its vehicle is already missing.

**Test.** `test_a_hider_that_stretches_a_bystander` in `tests/live/test_matching.py`.
