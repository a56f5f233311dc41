# V2: forked workers repeated the run id and the nonces

Found by a tester of 0.4.0.

- **How it showed:** a parent opened and closed a client, and forked two workers. Both had one run id, and used about 27 nonces twice under one key.
- **Cause:** `wire::random_number` draws from a pool of 128 numbers, which a fork copies.
- **Fix:** a fork handler empties the child's pool. An open client would repeat its counters too, so a child may not use it: see V19.
- **Test:** `test_forked_workers_share_no_run_and_no_nonce` in tests/live/test_client_process.py.
