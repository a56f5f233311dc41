# RJ8: one liar resizes a verified bus whose witnesses give no length

Found by a tester of the fixes. 0.4.0 does not have it: it came with TV1's fix.

**The promise.** Among three honest witnesses, one vehicle can't change an object's size.

**How it showed.** Four honest cars give a bus's width and height, and no length. A liar comes later, and lists it as 30 m by 12 m. It is verified as 28 m by 11 m, and the
liar is not flagged. It can as well be made 38 m or 5 m long. It shows in every run of `replay`.

**Control.** If the four give no size at all, the bus stays 12 m by 2.55 m. So it does in 0.4.0 either way.

**Cause,** from reading the code. A box with no length now has a weight, so it counts in `Ballot::sized`. `Tracks::update_shape` asks whether a box suits its class only if
`sized` is under two, so that check is off. The liar's whole box has fifty times the weight of each honest one, for the width and height too.

**Fix.** The ballot counts the boxes that have a length. If only one has, the size must suit the class, as when only one gives a box at all. By reading, that
check still lets a lone whole box size an object of unknown class, or change a size within what suits its class.

**Test.** `test_one_vehicle_cannot_resize_a_bus_whose_witnesses_give_no_length` in tests/live/test_open_judge_fixes.py.
