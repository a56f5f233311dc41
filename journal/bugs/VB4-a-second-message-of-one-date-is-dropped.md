# VB4: the second half of a list in two SDSMs is dropped as a repeat

Found by a tester of the clients, in 0.6.0.

**Promise.** An object is never silently dropped, a list in several messages is joined or dropped whole, and honest vehicles are not flagged.

**How it showed.** An honest sender splits each list over two SDSMs of one date, as it must if the list outgrows a radio's frame. A person whom only it sees was in no scene, and none was marked. It
was flagged for hiding a truck that it listed. That was so in 3 runs of 3. The gateway counts the messages as `repeated`, and names no fault of them.

**Cause, from reading.** `SenderTranslator::admits` takes any message with the date of one that it has passed on for a copy, whatever it holds. Only CPMs' numbered segments are joined, and an SDSM has
no such numbers. `Region::fuse` also names a carried report by its date alone.

**Fix.** SDSMs of one date with different objects are joined. None says that another follows, so the gateway waits for as many as the last date had. When that number grows, the first part has already gone, and the whole follows, dated 1 ms later. When it falls, one list is lost.

**Test.** `test_a_list_in_two_sdsms_loses_no_object_and_frames_nobody` in tests/live/test_open_gateway_judging.py.
