# J52: a box with its sides swapped casts no shadow

Found by a tester of 0.4.0.

**How it showed.** A lorry's box was given a quarter turn, with its length and width swapped. A person behind it was refuted, and a lone sender of such boxes was flagged.

**Cause.** Its width was cut to 3 m, and lengths and axes were compared as given.

**Fix.** Such a box is turned as the report is placed. A box that is only a little wider than it is long stays, since a car that is seen from behind may be given so.

**Test.** `test_swapping_a_boxs_sides_is_no_lie` and `test_a_person_behind_a_long_box_is_not_refuted` in `tests/live/test_doubt.py`.
