# RF6: a boundary, or a quiet street, frees one false report a second

Found by a tester of 0.7.0, who drew a boundary through each street of the live tests. It takes no fault, and breaks promise 5 (B9, B12). It is what is left of JA8 for exact sensors. Three real nodes and `replay` agree.

**How it showed.** Eight witnesses with exact sensors stand round a truck, and a liar leaves it out of one report a second. With four of them beyond a boundary, it is not flagged in 30 s. Nor is it with three or four witnesses and no boundary.
A boundary also frees the liar of `test_a_pedestrian_that_is_never_listed_by_a_sensor_that_lists_another`.

**Control.** With five or more witnesses in its own region, it is flagged in 2 s.

**Cause,** from reading and that count. The catch needs `is_flawless`, and so a rate that `Census` has learnt for the make. That takes five other groups, since two are dropped at each end, and only those that the region itself judges count.

**Fix.** A sharp sensor that has agreed for 30 s, summed over objects, with no slip but its lie, needs no word from its make: its third vanishing in a plain view convicts, as a flawless one's does, unless other witnesses lose that object too.
1,000 random honest streets accuse the same four vehicles as before.

**Left.** In the ring of four, one witness's car stands 2.7 m in front of the liar, and no report gives its box. The truck may be behind it, so the miss has no weight (G10). The count of witnesses is not the cause there: two or three catch the liar in 2 s.
Letting a vehicle's own tallies stand in for its make's rates changed nothing, since it has no samples of such a view. A person who was never listed still needs a flawless make.

**Tests.** The last three of tests/live/test_open_boundaries.py.
