# YJ5: in lists with no headings, a hider beside a car is never caught

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** No vehicle gives headings, which are optional. A truck is 22 m ahead in plain view, and a car is one lane over, 2 or 6 m ahead. The liar hides the truck and is never flagged. The same
holds for a hidden car or person. 0.4.0 catches the hidden truck in 2.3 s, and so does this code with headings, or with no car beside the liar.

**Cause.** From reading: the fix of J13 gives a car with no heading a disc's shadow (`largest_box`), which is very wide close by. The truck is 2 m taller than that car, and the sensor is
above the car's roof, so no turn of the car could hide it.

**Fix.** The disc is a matter of its own, a sweep. It hides only what it is nearly as tall as, or whose middle it blocks. It is the worst case of every turn already, so its margins are
0 and 0.3 m where a box's are 0.3 and 0.8 m. With YJ1 and YJ2, flatland / raycast went from 24 / 28 accused to 26 / 30, which is within the noise, and from 67 / 52% of trucks in 3 s to 70 / 53%.

**Test.** `test_a_hider_beside_a_car_in_lists_with_no_headings` in `tests/live/test_excuses.py`.
