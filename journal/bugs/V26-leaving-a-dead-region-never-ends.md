# V26: a vehicle that left a dead region got no scene until it restarted

Found by a tester of 0.4.0.

- **How it showed:** vehicles whose every live seed had a replica of the dead region had no scene in 90 s.
- **Cause:** as in [V3](V3-leaving-a-dead-region.md).
- **Fix:** the same.
- **Test:** tests/faults/dead_region_test.cpp.
