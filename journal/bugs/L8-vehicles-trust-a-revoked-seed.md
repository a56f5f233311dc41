# L8: vehicles are not told that a seed's key is revoked

Left over from [V6](V6-revoked-node-keeps-serving.md).

- **How it shows:** a seed is drained and revoked, and the vehicle is then served by the other nodes. Those stop, and an old copy of the seed's folder is run at its address. The vehicle takes its scenes. One that was enrolled after the revocation takes none.
- **Cause:** credentials fix the seeds' keys, and the protocol has no message that withdraws one. V6's dismissal stops only a node that hears and obeys it.
- **Fix:** the library tells nodes how many revoked keys it knows of, and a node that knows more sends the authority's dismissals. It asks any node whose answer shows that their number has changed, and its other seeds at its start and every 30 s. It keeps the keys with its contacts. It opens nothing under such a key, and seals only introductions for it, which still draw an heir's notice.
- **What no design can do:** a vehicle that has reached no other node since the revocation has had no way to learn of it.
- **Cost:** a small datagram to each seed every 30 s. `drive` and `fleet` don't ask.
- **Tests:** `test_a_vehicle_takes_no_scene_from_a_revoked_seed` in tests/live/test_lone_nodes.py, and `ShutsOutANodeOnItsOwnAuthoritysWordAlone` in tests/client/search_test.cpp.
