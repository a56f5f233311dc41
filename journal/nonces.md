# Nonces for years under one key

**Problem.** A vehicle's key with a node never changes, and nonces were 96 random bits. Ten years at 30 datagrams a second is 2^33 of them, so one pair repeats with a chance of 2^-31, for each of thousands of keys.
Worse, a cloned or restored machine draws the same numbers again, from our pool or the kernel's, and one repeat gives away the key that authenticates.

| option | restarts | years | clones | cost |
| --- | --- | --- | --- | --- |
| A stored counter | needs the disk before each send | safe | repeats | none on the wire |
| A key for each run, and a counter | safe | safe | repeats, if cloned while running | saves 12 bytes |
| XChaCha20 with 192 random bits | safe | safe | repeats | 12 bytes more |
| AES-GCM-SIV | safe | safe | safe | not in libsodium, or in Debian 12's OpenSSL |
| **XChaCha20, with the header, the counter and a hash of the datagram under a random key** | safe | safe | safe | no bytes |

Only the last was built. Within a run, the counter keeps nonces apart. Between runs, 136 random bits do. Between clones, the hash differs unless the datagrams are the same, and then nothing is given away.
The hash's key is the random draw itself, so there is no second key to derive or keep. In a live node's profile, SipHash and HChaCha20 together are 0.2%.

Answers to old libraries get the hash too, in their 96 bits. What those libraries send is as it was.
