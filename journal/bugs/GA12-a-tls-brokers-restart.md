# GA12: a TLS broker's restart costs 3 s

**Found** by a tester of gateways. Scenes came back 3.1 s after the broker, and 0.35 s without TLS.

**Cause.** With TLS the library takes a refused connection for one that is still being made, so the attempt ran out its patience.

**Fix.** An attempt ends when its socket has hung up.

**Test.** `test_a_refused_tls_connection_is_known_as_such`.
