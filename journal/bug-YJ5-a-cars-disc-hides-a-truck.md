# YJ5: in lists with no headings, a hider beside a car is never caught

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** No vehicle gives headings, which are optional. A truck is 22 m ahead in plain view, and a car is one lane over, 2 or 6 m ahead. The liar hides the truck and is never flagged. The same
holds for a hidden car or person. 0.4.0 catches the hidden truck in 2.3 s, and so does this code with headings, or with no car beside the liar.

**Cause.** From reading: the fix of J13 gives a car with no heading a disc's shadow (`largest_box`), which is very wide close by. The truck is 2 m taller than that car, and the sensor is
above the car's roof, so no turn of the car could hide it.

**Fix.** None yet.

**Test.** `test_a_hider_beside_a_car_in_lists_with_no_headings` in `tests/live/test_open_judge_regressions.py`, expected to fail.
