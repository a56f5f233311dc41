# VB11: senders that list a group of people refute its members

Found by a tester of the clients, in 0.6.0.

**Promise.** An object is refuted only by witnesses that miss it, and honest vehicles are not flagged.

**How it showed.** Two honest senders list seven people as one object of ETSI's class for a group, with a box round all of them. A third lists each. Real people inside the box were refuted, and the
third was flagged for a phantom, in 3 runs of 3 with Orange's JSON, and in one with binary CPMs. If all three list each person, neither happens.

**Cause, from reading.** `class_of` in v2x/cpm_detection.cpp makes a group a pedestrian, and a report has no way to say that it stands for several. So it matches one track, and its sender misses
others.

**Fix.** A group's circle, with 2 m to spare, is taken from its sender's ground for 1.1 s, as a blind region is. The group itself still shows as one person of that size.

**Test.** `test_senders_that_list_a_group_refute_none_of_its_members` in tests/live/test_translation.py.
