# TV7: `city import` ignores the datum of a SUMO network

Found by a tester of 0.4.0.

- **Promise:** `city import` reads a SUMO network in UTM, and a city's positions are WGS84.
- **How it showed:** a hand-written network in ED50 UTM (`+ellps=intl +towgs84=-87,-98,-121`) imports with status 0, and its road lands 221 m from its place. That is near enough for vehicles to be served, against the wrong roads and walls.
- **How often:** 3 runs of 3.
- **Control:** the same road in WGS84 UTM lands in its place.
- **Cause:** `Location` in src/tools/importer/sumo.cpp reads only `+proj`, `+zone` and `+south` of `projParameter`. The test also passes if such a network is refused.
- **Fix:** A projection on another datum, or in other units, is refused with the cause.
- **Test:** `test_a_sumo_network_lands_in_its_place_or_is_refused` in tests/live/test_sumo_import.py.
