# GA10: only a broker's first address is tried

**Found** by a tester of gateways. An IPv4 broker was not reached as `localhost` in 12 s.

**Cause.** The library's call that doesn't wait stops at the first address.

**Fix.** Attempts take the addresses in turn.

**With TLS,** a silent first address still hid the others. Later addresses are now dialled by number, and OpenSSL is given the name to send and to check, so no call waits.

**Test.** `test_a_broker_is_reached_at_the_last_address_of_its_name`, and `test_tls_gets_past_a_silent_address_and_still_checks_the_broker`.
