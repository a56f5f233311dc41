# JE1: a train that one car lists corrupts the heap

Found by a tester of JA15's fix. It is a regression: the program from before that fix passes.

**Promise.** Every segment gets its scenes.

**How it showed.** One car lists a 140 m train whose centre is far from four others. `replay` dies of SIGSEGV in the allocator, or never ends. Nodes run the same code, but three live ones survived one run of 10 s.

**Control.** A train of 60 m does no such harm.

**Cause,** from reading the code. `Looks::fill` sizes `room_` before `add_lone_trains` lengthens `slots_`, so a look is written past its end.

**Fix.** The fix of [JA15](JA15-a-long-phantom-is-never-looked-for.md) is undone.

**Test.** `test_a_train_that_one_car_lists_crashes_nothing` in tests/live/test_open_trains_and_screens.py.
