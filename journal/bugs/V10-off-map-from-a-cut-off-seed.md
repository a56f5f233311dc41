# V10: one node's `off_map` ended the search

Found by a tester of 0.4.0.

- **How it showed:** a quarter of the vehicles on a new road had no scene, because their first seed had missed the map.
- **Cause:** the client took it that any node would give the same refusal.
- **Fix:** after `off_map` or `late`, which rest on one node's map or clock, it goes on asking seeds, at most 2 s apart.
- **Test:** `AsksASeedWhenANodesOwnMapOrClockRefusesIt` in tests/client/search_test.cpp.
