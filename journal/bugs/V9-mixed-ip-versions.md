# V9: half the vehicles could not reach IPv6 nodes

Found by a tester of 0.4.0.

- **How it showed:** in a cluster with both IP versions, five of ten vehicles had almost no scenes.
- **Cause:** the socket had the version of the first seed.
- **Fix:** it is an IPv6 socket that sends to IPv4 too.
- **Test:** `test_a_vehicle_reaches_nodes_of_both_ip_versions` in tests/live/test_client_search.py.
