# YJ2: a sender with room for its ten nearest objects is flagged

Found by an independent tester, with `replay`.

**The promise.** Benign false flags stay below 2%.

**How it showed.** It lists its ten nearest objects, and a truck at 40 m is not among them. It is flagged as a hider 2.2 s after its first report. So is a sensor that sees 30 m and gives
no `range`. 0.4.0 accuses neither. With the whole list nobody is accused.

**Cause.** The fix of J16 takes every sender to have room for 20 objects (`kShortestFullList`), though each of this one's lists is of the same length. The client's manual does ask
for everything to be listed, and for the real range, so this is a cost of that fix to weigh.

**Fix.** In part. A sender is taken to have room for 10 objects, or for as many as it has listed before. So a hider that lists ten or more, has never listed more, and never listed the
farthest object goes free, as in 0.4.0. One that drops the object is still caught, since its own list shows the room.

**What no judge can fix.** Take a sender that lists eight things within 30 m, and has never listed the truck at 40 m. It may have room for eight, or see 30 m and give no `range`, which
means 80 m. Or it may be J16's hider, lying from its first report. All three send the same bytes, and so do their witnesses (`tests/live/test_identical_recordings.py`). Any least room only chooses which to get wrong. Under ten we
hold the sender to the client's manual, which asks for a whole list and the real range.

**Test.** `test_a_sender_with_room_for_its_ten_nearest_objects` in `tests/live/test_excuses.py`. `test_a_sender_that_sees_a_short_way_and_gives_no_range` in
`tests/live/test_open_judge_regressions.py` is expected to fail.
