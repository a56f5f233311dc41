# VB14: `convert --reports` misplaces a sender whose length is only in the senders file

Found by a tester of the clients, in 0.6.0.

**Promise.** `convert` turns a recording into a capture, and the senders file's length places a CPM sender's centre.

**How it showed.** A truck is 18 m long in the senders file, and its recording gives no length. Converted to a capture and back, it has moved 6.75 m backwards, with no warning, in 3 runs of 3.

**Cause, from reading.** `cpms_of` finds the front by the report's length, which is then a car's. Reading goes by the outfit's.

**Fix.** Writing and reading both go by the senders file's length, if it gives one.

**Test.** `test_a_recording_with_no_length_keeps_its_places_through_convert` in tests/live/test_translation.py.
