# DS3: a tunnel that drops full packets stops a busy region

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A path between nodes drops full-sized packets in silence. The idle cluster is healthy. Under load the region gives no fresh scene, and holds one election after another, even with `tcp_mtu_probing=1`. Clamping TCP's segments to 1,200 bytes cures it.

**Cause, from reading 0.7.0.** The links' `TCP_USER_TIMEOUT` ends a connection before Linux probes for a smaller size, and nothing sets `TCP_MAXSEG`.

**Fix.** It is not fixed.

**Test.** No test yet.
