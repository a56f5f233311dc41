# YJ4: a hider that stretches a car over the truck in front is never caught

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** A car waits 1 m behind a truck. The liar drops the truck, and lists one car that is 15.5 m long, 1.8 m wide and 1.5 m high. It is never flagged. Two cars or two trucks
can be listed as one in the same way. 0.4.0 catches the hidden truck in 2.3 s, and so does this code with a gap of 2 m.

**Cause.** The fix of J14. `match_parts` lets any long box stand for the vehicles inside it that are within 1.2 m of each other, whatever its class, width and height, and though
witnesses call a part a car.

**Fix.** The box must have 65% of the width and height that witnesses measure for each part. What two witnesses call a car, under 2.2 m high, is coupled to no other named vehicle,
unless it moves at over 4 m/s or the witnesses' own box holds both. A trailer with no class still is.

Two trucks that were listed as one car, halfway between them, took 4.3 s, since noise sent the box to each truck by turns and split the run. A box that fits two tracks by its extent now keeps to its last one.

**What no judge can fix.** Two trucks within 1.2 m that are listed as one truck of their full size are excused. `tests/live/test_identical_recordings.py` shows that the reports are those of an honest vehicle
that sees a truck and its trailer whole (J14). The ground is covered in both, so no driver is misled.

**Cost,** until [bodies were matched by their ground](../bodies-by-their-ground.md). A vehicle that lists a standing car and its caravan as one box is blamed, as in 0.4.0, if two witnesses list them apart and call the caravan a vehicle.

**Test.** `test_a_hider_that_lists_a_tight_queue_as_one_box` and `test_a_car_and_its_trailer_that_one_lists_whole` in `tests/live/test_matching.py`, and
`test_a_hider_that_stretches_a_car_over_the_truck_in_front` in `tests/live/test_open_judge_regressions.py`.
