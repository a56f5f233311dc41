# V8: a vehicle could never connect once its seeds had been replaced

Found by a tester of 0.4.0.

- **How it showed:** after four nodes were replaced in turn at the same addresses, a vehicle enrolled before had no scene and no refusal.
- **Cause:** credentials fix the seeds' keys, and the client kept nothing that it learned.
- **Fix:** the authority signs, for each heir, its key and the nodes that it replaced. An heir sends that in reply to a certified datagram that it can't open. Credentials don't name the authority, but only its key verifies the vehicle's own certificate, so released credentials work. The client also keeps the nodes that last served it, beside its frame file, for clusters that move.
- **Test:** tests/live/test_client_search.py, and the tests of heirs and notices in tests/client/search_test.cpp.

A certificate for every node was rejected: any revoked node could then have passed for any seed. A notice is shorter than what draws it, so it amplifies nothing.
A vehicle that is off while all the addresses that it knows are given up needs new credentials, since nothing can reach it.
