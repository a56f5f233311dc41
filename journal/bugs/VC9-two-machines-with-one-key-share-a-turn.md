# VC9: of two machines with one key, only one serves its own radio

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A gateway sends each scene to the roadside unit in its `[[scenes]]`. By the fix of GD5, a loopback address means another unit on each machine.

**How it showed.** Two machines with different host names run the gateway with one key, and each sends to 127.0.0.1 at the same port. One published 41 scenes and the other 1, in every run. With different ports both are served.

**Cause, from reading.** The constructor of `RoadsideOutlet` makes `duty_` from `unit_`, which is declared after it and has no value yet. So the host name is left out, or depends on what the heap held.

**Fix.** The address is resolved first. A site is now a boot of a machine and a network namespace, since host names need not differ.

**Test.** `test_each_of_two_machines_with_one_key_serves_its_own_radio` in tests/live/test_open_gateway_sites.py.
