# VJ3: the regions of a list's parts pile up until its last parts are refused

Found by a tester of fixes, after 0.6.0. It is a regression of b11ca211, the fix of RL2.

**Promise.** An object is never silently dropped, and a message may have 256 shapes.

**How it showed.** A list takes eight unnumbered CPMs, each with 40 blind regions of its own. The people in the last two were in no scene, and none was marked. The gateway counts those messages as `unusable`. With 30 regions each, or before that commit, all are shown.

**Cause, from reading.** `latest_heads` now keeps up to 16 containers, and `translate_cpm` puts them all before each new part. `Outlook::append` refuses the sum as if it were one message's, and the part's objects go with it.

**Fix.** A part whose shapes are too many together with the earlier ones' is read by itself, and the list then denies nothing.

**Cost.** Such a sender answers for no miss, as one does that declares itself blind.

**Test.** `test_parts_that_each_give_their_own_regions_leave_their_objects_or_a_mark` in tests/live/test_open_gateway_regions.py.

**Test of what is left.** `test_a_hider_whose_parts_each_give_their_own_regions_is_flagged` in tests/live/test_open_remainders.py is expected to fail.
