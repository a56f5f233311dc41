# YJ4: a hider that stretches a car over the truck in front is never caught

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** A car waits 1 m behind a truck. The liar drops the truck, and lists one car that is 15.5 m long, 1.8 m wide and 1.5 m high. It is never flagged. Two cars or two trucks
can be listed as one in the same way. 0.4.0 catches the hidden truck in 2.3 s, and so does this code with a gap of 2 m.

**Cause.** The fix of J14. `match_parts` lets any long box stand for the vehicles inside it that are within 1.2 m of each other, whatever its class, width and height, and though
witnesses call a part a car.

**Fix.** None yet.

**Test.** `test_a_hider_that_stretches_a_car_over_the_truck_in_front` in `tests/live/test_open_judge_regressions.py`, expected to fail.
