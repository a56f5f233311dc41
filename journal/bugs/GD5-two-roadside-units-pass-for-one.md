# GD5: of two roadside units with the same local address, one gets no scenes

Found by a tester of the gateway's fixes. It is open, and a regression: 0.6.0 passes the same test.

**Promise.** A gateway sends each scene to the roadside unit in its `[[scenes]]`.

**How it showed,** in 3 runs of 3. Two machines on one road each have a gateway with a key of its own, which sends to its own machine's radio at the same port of 127.0.0.1. One radio got nothing in 5 s. With different ports, both are served.

**Cause, from reading.** Since GA17's fix, gateways take turns if the form, the road and the text of the unit's address are the same. Loopback and private addresses name different units in different places.

**Fix.** Gateways take turns only if they have one name and, for a loopback address, one host name. A pair with two keys both send, as in 0.6.0.

**Test.** `test_each_of_two_sites_gateways_serves_its_own_roadside_unit` in tests/live/test_open_gateway_fixes.py, which is expected to fail.
