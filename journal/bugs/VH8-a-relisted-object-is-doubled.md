# VH8: an object that is listed again under one date becomes two, and both can be verified

Found by a tester of the clients and connectors, after 0.6.0. It is new since that release.

**Promise.** A scene is never wrong without a mark, and a repeated report counts once.

**How it showed.** A sender lists at 10 Hz and dates each CPM by its last fix, of which it has five a second. A person with one `object_id`, whose place differs by its sensor's noise, was two objects in all 100 scenes.
With three such senders both were verified in 48 of 100. With four lists to a date she was three. In 0.6.0 she is one in all.

**Cause, from reading.** `Parts::is_new` takes an object for known only if its id and its exact offset are both the same. So a second whole list passes for a further part, and is added to the first. It came with the fixes of VB4 and VC2.

**Fix.** An object of the same id and class is known if it is as near as noise and movement allow for the time since the date's first message. So is one with no id whose box would overlap a known one.
The id alone would not do, since a sender that numbers each part anew would lose objects.

**By the message.** With no ids, or with both lists delivered at once, an object whose two places differed by over 0.6 of its width was still two. One object can't show which it is, but a message can, since parts have no object in common.
A sender that measures most of a date's objects anew is known for 5 s to send whole lists. A message of its that pairs off with most of the earlier list, one to one and within 2 m, adds only what is left over.
An exact copy is no such evidence, since two radios may bring one part. Widening the overlap to a whole width was rejected: it drops one of two who walk together in different parts, and leaves the same fault a little farther out.

**Left.** Until a sender has shown that, two neighbours in two parts are the very same messages. Both are shown.

**Tests.** `test_a_person_who_is_listed_twice_under_one_date_is_one_object` in tests/live/test_open_gateway_excuses.py, and tests/v2x/parts_test.cpp, which has the identical messages too.
