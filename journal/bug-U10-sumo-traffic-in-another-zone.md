# U10: `simulate` turns SUMO's headings in another UTM zone

Found by a tester of 0.4.0.

- **How it showed:** A street of Berlin was in zone 32, and each heading was 4.8 degrees from the motion.
- **Cause:** The zone was taken from the longitude, since the city file doesn't keep the network's.
- Fix: none yet.
- **Test:** `test_a_floating_car_heads_the_way_that_it_moves` in tests/live/test_sumo_import.py.
