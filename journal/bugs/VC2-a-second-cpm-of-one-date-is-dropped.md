# VC2: a second CPM of one date is dropped as a copy

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** An object is never silently dropped, and a list in several messages is joined.

**How it showed.** An honest sender splits each list over two CPMs of one date, and leaves out the optional `segmentationInfo`. A person whom only it sees was in 0 of 230 scenes, none marked, and it was held for hiding a truck that it listed. That was so in every run, in UPER and in JSON.

**Cause, from reading.** `SenderTranslator::admits` takes any CPM with a date that it has passed on for a copy, whatever it holds. VB4 was mended only for SDSMs.

**Fix.** Unnumbered CPMs of one date go through `Parts`, as SDSMs do.

**Test.** `test_a_list_in_two_unnumbered_cpms_loses_no_object_and_frames_nobody` in tests/live/test_open_gateway_lists.py.
