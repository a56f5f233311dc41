# U6: `city import --polygons` ignores the polygon file's `<location>`

Found by a tester of 0.4.0.

- **How it showed:** The polygon file's offset was 100 m from the network's, and a shed landed across the road.
- **Cause:** Its shapes were read by the network's location.
- **Fix:** A polygon file with a projection of its own is placed by its own location.
- **Test:** `test_polygons_are_placed_by_their_own_location` in tests/live/test_sumo_import.py.
