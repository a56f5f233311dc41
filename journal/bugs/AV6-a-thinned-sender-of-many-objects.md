# AV6: a thinned sender's objects beyond the 384th blink, with no mark

Found by a tester of the clients and connectors.

- **Promise:** a sighting in a thinned list stands until ETSI's CPM rules would demand it again (docs/fusion.md). A scene that has no room for an object is marked truncated (promise 3). The only documented limit is 255 objects in one report.
- **How it shows:** a thinned roadside sensor over a car park lists 500 cars, 50 in each report and each once a second. Every scene has 384 of them, and none is marked. With four such sensors and 400 cars, scenes have 384 to 400. It takes no fault, and shows every time, live and in `replay`.
- **Control:** with 350 cars, every scene has all.
- **Cause:** `Tracker::add_standing_sightings` in src/service/tracker/tracker.cpp stops at `kMaxClaims`, which is 384, and does not set `overflow_until_`.
- **To repeat:** enrol with `--thinned --station roadside`, send as above for 8 s, and count the objects in the scenes of the last 4 s.

**Fix.** The farthest standing sightings that a view has no room for lose their votes, and stay in scenes until they are due.

**Test.** `test_a_thinned_sender_of_more_objects_than_a_view_holds` in `tests/live/test_thinned_senders.py`.
It fails when the farthest sightings are only cut off.
