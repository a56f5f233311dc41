# GP1: lists that never become reports still swallow their sender's CAMs

Found by a tester of 0.8.0's clients and connectors.

**Promise.** A sender of a CAM is an object of its own class, and a scene that may lack something is marked.

**How it showed.** A bus sends sound CAMs, and CPMs that reach the gateway 0.7 s late. The CPMs are refused as `late`, and the CAMs are counted as `merged`. The bus is in none of 55 scenes, and none is marked. That is so whether or not it is bound.
With timely CPMs, or none, it is in all 55. In `convert`, lists that each lack a part do the same: 30 CAMs give one report.

**Cause.** `translate_cpm` and `translate_sdsm` set `list_came_` as soon as a message decodes, before its date is checked or its parts are joined. `translate_awareness` then merges every CAM into lists that are never reported.

**Fix.** A list stands for its sender only once it is whole, timely, readable and no repeat. That is noted in one place, for CPMs and SDSMs alike.

**Test.** `test_a_sender_whose_lists_are_lost_is_still_reported_by_its_cams` in tests/live/test_open_positions_and_ground.py, which fails without the fix. So does `AListThatMakesNoReportDoesNotStandForItsSender` in tests/v2x/awareness_test.cpp.

**Cost.** None. Such a sender is an object, and its lists' objects are still lost.
