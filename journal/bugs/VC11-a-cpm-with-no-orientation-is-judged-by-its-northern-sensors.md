# VC11: a CPM sender that gives no orientation is judged by the sensors that face north

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** `range` and `fov` are the largest sector about the heading that the shapes cover. Hiders are caught, and honest vehicles are not flagged.

**How it showed.** A car gives its orientation as unavailable, so its heading comes from its movement. Going east with a front sensor of 120 degrees, it hid a truck for 14 s with no flag. Going south with 30 degrees ahead and 150 behind, an honest one was held at 2.7 s for a truck outside both. Each was so in every run, and neither is if the orientation is given.

**Cause, from reading.** `search` in cpm_report.cpp uses `heading().value_or(0)`. `SenderTranslator::finish` only then adds the heading, and the sector that was found about north is reported about that. The fix of VB13 moves just the centre.

**Fix.** The heading is completed before the sector is sought.

**Test.** `test_a_hider_whose_heading_comes_from_its_movement_is_flagged` in tests/live/test_open_gateway_lists.py.
