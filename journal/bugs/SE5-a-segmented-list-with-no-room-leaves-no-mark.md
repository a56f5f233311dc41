# SE5: a stranger with no room leaves no mark if its list is in segments

Found by a tester of GA24's fix. It was no regression.

**Promise.** Scenes are marked truncated wherever they may lack an object of a sender beyond `unbound_senders`.

**How it showed.** With 190 further objects in its list, every scene was marked. With 210, which take two messages, none was.

**Cause, from reading.** A sender with no room is forgotten after each message, with its translator. So its segments never make a report, and `Shard::translate` notes no lack.

**Fix.** Each segment of a stranger's list gives its own place and reach.

**Test.** `test_a_stranger_with_no_room_leaves_a_mark_if_its_list_is_in_segments` in tests/live/test_open_ground_and_marks.py.
