# VH1: a list whose parts are paced loses its last objects, and its hider goes free

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** SDSMs or unnumbered CPMs of one date are one list, an object is never silently dropped, and a hider is down-weighted within 3 s.

**How it showed.** A bound sender's lists take twelve messages, 8 ms apart, and none is lost. The person in the last was missing from 38 of 60 scenes, and none was marked. With seven or nine parts, that was 5 or 6.
A hider with twelve such parts was not flagged in 9 s, and one with nine took 8 s. With the parts sent together, all are shown and it takes 2.2 s. `status --gateway` says `too_frequent`.

**Cause, from reading.** `Shard::translate` sets a timer for each part that waits, and `end_waits` passes on whatever is waiting when any of them ends. So from 30 ms on, each part becomes a report, which denies nothing.
That is over a node's 50 a second, and the whole list comes last, when the credit has gone. It is what is left of VF11.

**Fix.** Each part renews the wait, and a timer ends it only if no later part has come. A list whose parts keep coming goes as it stands after 150 ms, so that it is not refused as late.

**Cost.** The objects of a paced list's first part are shown up to 150 ms later.

**Tests.** `test_a_list_whose_parts_are_paced_leaves_its_objects_or_a_mark` in tests/live/test_open_gateway_pacing.py, and `AShard.MakesFewReportsOfAListWhosePartsArePaced`.
