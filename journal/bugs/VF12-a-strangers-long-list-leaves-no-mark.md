# VF12: an unbound sender's long list in segments is dropped whole, with no mark

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** Unbound senders' objects may be dropped, but scenes are then marked truncated.

**How it showed.** An unbound sender lists 240 people in eight segments of Orange's JSON, of 24 KB each, and none is lost. No person was shown, and no scene was marked. With 120 people, scenes are marked. In UPER, the limit is some six full frames.

**Cause, from reading.** `Segments::keep_within_bounds` gives up a stranger's list once 8 KiB of it wait, or 128 KiB of JSON. `Shard::translate` tells `Lacks` only if the sender has no room.

**Fix.** A stranger's list that is given up for its length marks the scenes within 280 m.

**Test.** `test_a_strangers_long_list_in_segments_leaves_its_objects_or_a_mark` in tests/live/test_open_gateway_forms.py.
