# U13: `diagnose` misses a fault that the whole fleet shares

Found by a tester of 0.4.0.

- **How it showed:** All 30 vehicles gave ranges in feet, or 5% long, or sent empty lists. It named a wrong cause in two, or nothing.
- **Cause:** The checks trusted only places that two neighbours agree on, and not a neighbour's own position.
- **Fix:** `RangeCheck` measures ranges against the neighbours' own positions. Errors of position are too large for one vehicle's figure, so a fault is named only where most of the fleet shares it. A vehicle that lists nothing at all beside other senders has a fault of reach.
- **Test:** `test_a_fault_is_named_however_many_share_it` in tests/live/test_diagnose.py.
