# YJ2: a sender with room for its ten nearest objects is flagged

Found by an independent tester, with `replay`.

**The promise.** Benign false flags stay below 2%.

**How it showed.** It lists its ten nearest objects, and a truck at 40 m is not among them. It is flagged as a hider 2.2 s after its first report. So is a sensor that sees 30 m and gives
no `range`. 0.4.0 accuses neither. With the whole list nobody is accused.

**Cause.** The fix of J16 takes every sender to have room for 20 objects (`kShortestFullList`), though each of this one's lists is of the same length. The client's manual does ask
for everything to be listed, and for the real range, so this is a cost of that fix to weigh.

**Fix.** None yet.

**Test.** `test_a_sender_with_room_for_its_ten_nearest_objects` in `tests/live/test_open_judge_regressions.py`, expected to fail.
