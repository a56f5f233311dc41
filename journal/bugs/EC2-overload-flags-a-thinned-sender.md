# EC2: an overloaded node flags and holds an honest thinned sender for the reports that it dropped

Found by a tester of the core.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted. Overload only slows a catch.

**How it showed.** Six parked vehicles with exact sensors stand 17 m round a truck, and report at 10 Hz over a perfect radio. One is enrolled as `thinned`, and lists each standing object once a second,
as ETSI's rules say. 250 more vehicles report elsewhere in the region. A busy program then takes most of the node's core.

| nodes | reports answered | the thinned vehicle |
| --- | --- | --- |
| 1 | 55% | flagged for hiding after 5 s of overload, three times in all, and held |
| 1 | 35% | flagged after 9 s, twice in all, and held |
| 1 | 15% | flagged |
| 5, all starved | 37% | flagged |
| 5, all starved | 14% | not flagged |
| 1 | 71%, or all | not flagged, and keeps 0.9 |

Those with whole lists keep 0.9. Where only one of five nodes is starved, the region moves and nobody is flagged.

**Cause,** from reading. The node drops the report in which an object was due, and later judges the next ones as lacking it. `LostListings` (see [J51](J51-thinned-list-on-a-lossy-link.md)) excuses two lost listings
in a row at most, and its `usual_gap_` grows to the pace at which the node serves the vehicle, after which a drop no longer looks like a loss at all. The region knows that it is shedding (`has_shed_`), and the judge is never told.
That bound exists because a hider might withhold reports, which does not apply to the node's own drops.

**To repeat.** Set up the above, pin the node to one core at nice 14, and after 6 s start a busy loop on that core. Read `flags list` after 30 s.

**Fix.** The region tells the tracker of each drop. When a thinned list has a gap at such a time, it answers for no miss and casts no vote against anything until it has been heard whole for 1.15 s, as when it is first heard.
That covers an object whose every listing was dropped, which `LostListings` can't know of. A run of misses that is under way waits, and neither grows nor ends.

**Cost.** A thinned hider's run makes no progress while its reports are being dropped. Its phantoms and false accounts are still judged.

**Tests.** `ThinnedInOverload` in tests/region/thinned_overload_test.cpp. Its eight honest cases failed without the fix.
