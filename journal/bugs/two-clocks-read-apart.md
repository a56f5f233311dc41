# Two clocks that were read apart

`read_clocks` reads the monotonic clock and then the time of day. A thread that lost its core between the two took the wait for a step of the time of day.
At a load of 190, a fleet logged 39 reports as 37 ms later than they were, and `check` found 14 frames out of order that had come in order.

Drivers that convert between the clocks now call `read_one_instant`, which reads again if the next reading is over 1 ms later. Those that want only one clock pay nothing.
