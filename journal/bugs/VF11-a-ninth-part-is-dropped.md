# VF11: a list's ninth SDSM is dropped as a copy, with no mark

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** SDSMs of one date are one list, and an object is never silently dropped. No page gives a limit of parts.

**How it showed.** A sender's lists each take nine SDSMs. The person in the ninth was in none of 40 scenes, and none was marked. The gateway counted those messages as `repeated`. With eight, all are shown.

**Cause, from reading.** `Parts::is_continued_by` is false once there are `kMostParts`, so `admits` takes the message for a copy. The list is not `is_cut_short`, and is judged as whole.

**Fix.** Parts are joined until the list has 510 objects, however many they are. From 256 it is marked as cut short.

**Test.** `test_a_list_in_nine_sdsms_leaves_its_objects_or_a_mark` in tests/live/test_open_gateway_forms.py.
