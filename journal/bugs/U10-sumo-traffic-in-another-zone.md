# U10: `simulate` turns SUMO's headings in another UTM zone

Found by a tester of 0.4.0.

- **How it showed:** A street of Berlin was in zone 32, and each heading was 4.8 degrees from the motion.
- **Cause:** The zone was taken from the longitude, since the city file doesn't keep the network's.
- **Fix:** The zone is found from the trace: on straight stretches, vehicles move at an angle to their headings that grows by a fixed step with each zone. So city files that exist need no change.
- **Test:** `test_a_floating_car_heads_the_way_that_it_moves` in tests/live/test_sumo_import.py.
