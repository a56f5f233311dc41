# UP3: `vehicles` leaves out those whose reports are all too late

Found by a tester of 0.8.0.

**Promise.** `vehicles` lists each vehicle that has no weight or a likely fault, such as `late`, and exits with 1 if the list may be incomplete (docs/console.md).

**How it showed.** Of seven vehicles, one sends its reports 0.8 s late, and another's clock is 0.8 s slow. Neither gets a scene or has any weight. `vehicles` lists nobody and exits with 0, though `diagnose` names both in a recording of the same seconds. At 0.35 s it lists both as `late`.

**Cause.** `Lookout::list` in `src/tools/console/lookout.cpp` goes through the vehicles that some scene or flag has named, and looks up each one's fault. A report that is over 500 ms old is refused, so no scene names its sender. The feed does carry those reports, and the fault that is found in them is dropped. The console's list and an owner's use the same code.

**Fix.** The list also takes each faulty sender whose reports the feed has carried in the last minute, with the cause `overdue`.

**Test.** `test_vehicles_lists_one_whose_reports_are_all_too_late` in `tests/live/test_open_restores_and_lists.py`, which fails without the fix.

**Cost.** One entry for each sender, in the command or the console.

**Left.** Without a reviewer's key there are no reports to go by, so such a vehicle is not listed.
