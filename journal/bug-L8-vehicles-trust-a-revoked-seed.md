# L8: vehicles are not told that a seed's key is revoked

Left over from [V6](bug-V6-revoked-node-keeps-serving.md). **Open.**

- **How it shows:** a seed is drained and revoked, and the vehicle is then served by the other nodes. Those stop, and an old copy of the seed's folder is run at its address. The vehicle takes its scenes. One that was enrolled after the revocation takes none.
- **Cause:** credentials fix the seeds' keys, and the protocol has no message that withdraws one. V6's dismissal stops only a node that hears and obeys it.
- **Fix:** none was tried. It needs a signed list of revoked nodes that vehicles fetch and keep. Until then, give vehicles new credentials after a seed's key is stolen.
- **Test:** `test_a_vehicle_takes_no_scene_from_a_revoked_seed` in tests/live/test_open_lone_nodes.py, expected to fail.
