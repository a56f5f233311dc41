# VC1: the first of two SDSMs is judged as a whole list, and its honest sender is held

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** SDSMs of one date are one list, a list that lacks a message is dropped, and honest vehicles are not flagged.

**How it showed.** An honest list is near the size of a frame, and takes one SDSM or two by turns. Its sender was held at 2.4 s for hiding a truck that every list had, in 4 runs of 4. With two SDSMs always, and 10% of them lost, it was flagged within 10 s in 4 of 4. With two always and no loss it is not.

**Cause, from reading.** `SdsmParts::join` waits for as many parts as the last date had. After a date with one, which it also drops, the next first part goes alone, and the whole follows 1 ms later. Nodes judge both, as JA8 asks. It is what is left of VB4.

**Fix.** `Parts` expects as many parts as any list of the last 5 s had. A list with fewer goes at once if it has as many objects as the last. Otherwise it waits for the next date, and within 450 ms of a whole list it then denies nothing, since it may have lost a part.

**Cost.** Such a list is one interval late. One is lost as those 5 s end.

That fix caused VF1 and VF2, whose entries have today's rule.

**Test.** `test_a_sender_whose_lists_take_one_or_two_sdsms_is_not_flagged` in tests/live/test_open_gateway_lists.py.

**Left.** A sender at 1 Hz that loses the same part of five lists in a row is flagged, where one at 10 Hz is not. `test_a_slow_sender_that_loses_a_part_of_five_lists_in_a_row_is_not_flagged` is expected to fail.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
