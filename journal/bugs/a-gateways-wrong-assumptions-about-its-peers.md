# A gateway assumed things of brokers, roadside units and its machine

Found by testers of 0.7.0 (PB10, PB13), and by reading the headers and manuals of what it uses.

| assumption | what is so | now |
| --- | --- | --- |
| A broker gives a client an id | MQTT 5 lets it refuse, as mosquitto does with `allow_zero_length_clientid false`. Others admit ids by their prefix | Every session has an id, under `client_id_prefix` |
| `mosquitto_connect_async` works in a loop of our own | Its header allows it only with the library's thread | The blocking call, on a thread that can be left behind |
| The library's keep-alive finds a hung broker | It takes up to 10 s, and the input seems connected meanwhile | A broker that has been silent for 250 ms is asked, and given up after 3 s |
| An SDSM comes bare, or after a prefix of one length | It comes in IEEE 1609.2's wrapper, whose length field grows, and maybe in a short message of IEEE 1609.3 | Both are opened |
| `InaccessiblePaths` keeps the node's key from the gateway | With one user, `/proc/PID/root` of the node leads to it | The gateway has its own user |

**Connecting.** The library's own thread was the other way to obey the header. It reads one packet for each `select`, and has no end of a batch at which to wake the workers, so it was not built. The blocking call alone would wait two minutes for an address that drops packets. On its own thread it costs nothing once connected, and it also bounds the wait for DNS. It made a workaround needless, by which a refused TLS connection was told from one still being made.

**Wrappers.** A bare SDSM begins with a counter and a random id, so it can begin as a wrapper does. A wrapper therefore counts only if it holds a marked message, or ends exactly where the bytes do. A signed wrapper is opened and its signature is not checked, since American certificates are implicit. Such a message has weight only by its topic or address, and `status --gateway` says so.

**Not run.** The unit's user is checked in the package's files. No test starts it under systemd.

**Tests.** `tests/v2x/wrappers_test.cpp`, `tests/live/test_gateway_inputs.py`, `tests/live/test_install.py`, and the seeds of the fuzzer `standard_message`.
