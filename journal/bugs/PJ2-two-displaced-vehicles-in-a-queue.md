# PJ2: two vehicles that share an error in a queue get a correct one flagged, or are flagged themselves

Found by a tester of the judge's last fixes, on b7f0c3e7. By reading, it is new with the fix of [KV7](KV7-two-displaced-vehicles-down-weight-the-rest.md).

**Promise.** Honest vehicles are not flagged (B10), and one whose report misfits as a whole has `null` trust until it fits (T27).

**How it showed.** Two of six vehicles in a queue share an error of 3.5 m along it. A correct one is flagged for hiding after 4.1 s, in five runs of eight on three nodes. In `replay` it is down-weighted too.
With two of nine that are 9 m out, both are flagged and held, on three nodes and in `replay`. About eight of 1,150 random layouts were worse than before in these ways.

**Controls.** Nobody is flagged without the error, or by the program from before this round's last fixes.

**Cause.** `is_of_the_majority` in src/service/trust/bearings.cpp backs a sighting that under two witnesses see, though nobody denies it. A trial build that asks for two witnesses' misses mends five of the eight layouts, and keeps what NJ5's fix gained.

**To repeat.** Stand about twenty cars in two or three lanes, 6.5 to 9 m apart. Let six of them list all the rest at 10 Hz, and add one offset to the positions of two from the start. Try many layouts.

**Left open then,** and since ended by [one search for a shift](../one-search-for-a-shift.md). KV7's fix is kept, since without it two vehicles take the weight of all the rest in 32 of 42 layouts. These narrower rules were built and measured.

| a sighting is backed only if | the tester's five layouts that still fail | the cost |
| --- | --- | --- |
| two witnesses miss it | none | KV7's first case is back, and 14 of its 42 layouts fail, against 4 |
| that, or no witness sees it | four | 14 of the 42 |
| that, or two without weight list it and under two see it | five | 5 of the 42 |
| that, or more without weight list it than list anything lacked | two | 3 of the 42, but a correct vehicle lost its weight in 37 of 40 queues of six, against none |

**Test.** The last case of `test_two_in_a_queue_that_share_an_error_get_nobody_flagged` in tests/live/test_drifts_and_old_phantoms.py is expected to fail. That layout also fails without KV7's fix. The layouts that are new with it have no test.
