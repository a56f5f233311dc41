# U19: `city import` puts a SUMO flyover on the ground

Found by a tester of 0.4.0.

- **How it showed:** A road crossed another 8 m above it, by the z of its shape. Both were imported on the ground, with no warning.
- **Cause:** The importer dropped z, and took levels only from tags.
- **Fix:** A way that passes 3.5 m or more over another gets a level above it. Height alone makes no level, since the ground has hills.
- **Test:** `test_a_road_that_crosses_high_over_another_is_off_the_ground` in tests/live/test_sumo_import.py.
