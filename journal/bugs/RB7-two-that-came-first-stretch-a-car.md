# RB7: two liars that give a false length first are never caught by eight honest cars

Found by a tester of the core.

**Promise.** Colluders can deceive only where they outnumber the honest witnesses (docs/promises.md), and a false size is caught (docs/trust-method.md).

**How it showed.** With no fault, two cars list a standing car as 18 m long. Eight honest ones come 2 s later, and list it truly. Nobody has a flag 8 s after that, in 3 runs of 3 on three live nodes.
In `replay`, with all ten starting together, nobody has after 25 s. Scenes there give the true length. It is the part of KV5 that is still there, or is back, with a far wider majority than that entry allows.

**Control.** If the honest cars come first, both liars are flagged. In `replay`, so is a single liar that comes first.

**Cause,** from reading the code, and not confirmed. `find_weights` (tracker/update.cpp) pulls only headings towards the median. A size has Cauchy's weight alone, so the mean stays with those who came first.
Scenes show the median, but `take_shape` (fusion/looks.cpp) gives the judge the mean.

**Fix.** That cause was right, and there was a second. Sizes are now pulled to the median, as headings are, while most witnesses gainsay the mean. The liars then had a limit of 20 s:
each honest newcomer had disagreed once with the old mean, its run was carried on while no size was borne out, and eight such runs taught that the make errs for long. A run that has been carried now teaches nothing.

**What failed.** Pulling five times as hard, to shorten those runs, changed nothing. Pulling where under two uphold the mean let a resizer's trust rise in an outage of the radio.

**Tests.** `test_two_that_came_first_do_not_stretch_a_car_for_good` in `tests/live/test_open_flags_and_fleets.py`.

**That mended it only in part:** the liars still went free in 3 of 12 live runs. [JE6](JE6-two-still-stretch-a-car.md) has the cause of that, and the fix that replaced the pull.
