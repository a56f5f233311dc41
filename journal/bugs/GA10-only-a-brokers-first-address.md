# GA10: only a broker's first address is tried

**Found** by a tester of gateways. An IPv4 broker was not reached as `localhost` in 12 s.

**Cause.** The library's call that doesn't wait stops at the first address.

**Fix.** Attempts take the addresses in turn. TLS needs the name, so there an attempt that follows a quick refusal uses the call that waits, which goes through them all.

**Left.** With TLS, a first address that is silent, and does not refuse, still hides the others.

**Test.** `test_a_broker_is_reached_at_the_last_address_of_its_name`.
