# Links give up early and dial afresh

A restarted replica must hear from both others before it counts, so a link that is slow to come back leaves a region one
fault from stopping. TCP is slow to come back: after a silent partition it waits out a back-off about as long as the
partition was.

Heartbeats would find a dead link, but cost packets on every quiet one. Instead `TCP_USER_TIMEOUT` breaks a link whose data
goes unacknowledged for 600 ms, and a dial opens a fresh attempt every 125 ms, since the kernel repeats a SYN only after a
second. The earlier attempts stay open, so a peer more than 125 ms away still connects.

Three nodes in network namespaces on one bridge, with one's port taken off the bridge and put back. Beside them ran a plain
TCP connection that wrote every 50 ms. Times are from the healing, on a shared 32-core AMD EPYC virtual machine:

| partition | 1 s | 1.3 s | 2 s | 2.6 s | 4 s | 5.2 s | 8 s | 10.3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain TCP, ms | 493 | 190 | 1,149 | 516 | 2,502 | 1,504 | 5,293 | 2,826 |
| the last link restored, ms | 54 | 80 | 52 | 99 | 22 | 39 | 13 | 43 |

Neighbour entries were fixed for this. On a real segment, ARP may add up to a second. A partition shorter than the time-out
is left to TCP.

When both ends dial at once there are two connections, and each end keeps to the one that it had first. Choosing one
would save a socket, and would have to move queued messages without reordering them.

## The cipher

Links first used libsodium, as datagrams do. It then took 11% of all CPU in the pilot, whose links carried 132 MB a second.
Microseconds to seal one batch, the best of seven runs:

| bytes | 100 | 1,200 | 4,000 | 32,000 |
| --- | --- | --- | --- | --- |
| libsodium 1.0.18, ChaCha20-Poly1305 (3c9590c) | 0.7 | 2.3 | 5.2 | 43 |
| libsodium, AES-256-GCM | 0.3 | 1.3 | 3.4 | 29 |
| OpenSSL 3.0, AES-256-GCM | 0.4 | 1.0 | 2.3 | 18 |
| OpenSSL 3.0, ChaCha20-Poly1305 (f116895) | 1.0 | 1.5 | 2.5 | 14 |

The last is the same cipher, needs no AES instructions, and was already loaded for HTTP. TLS would have replaced the
handshake too, but wants signing keys and certificates, where nodes hold X25519 keys that the cluster file already lists.
The handshake is three Diffie-Hellman exchanges and a hash, and runs on the listener's thread, so strangers cost no lane
anything.
