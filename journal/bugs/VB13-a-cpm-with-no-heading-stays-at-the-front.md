# VB13: a CPM sender that gives no heading is placed half its length ahead

Found by a tester of the clients, in 0.6.0.

**Promise.** A vehicle's CPM gives the middle of its front, and its enrolled length places its centre.

**How it showed.** A moving truck of 18 m gives its orientation as unavailable. `convert` puts its centre 9 m ahead, in 3 runs of 3. In one live run, a lone truck of 16.5 m had the right heading in
the scenes, and was 8.25 m ahead of its place, with no mark. Among three other senders, it was shown in its place.

**Cause, from reading.** `CpmReader::report_of` places the centre by the message's heading alone. `SenderTranslator::finish` then adds the heading of GeoNetworking's header or of the last places, and
moves nothing.

**Fix.** The centre is placed once the header or the movement has given a heading.

**Test.** `test_a_cpm_with_no_heading_is_moved_from_its_senders_front_to_its_centre` in tests/live/test_translation.py.
