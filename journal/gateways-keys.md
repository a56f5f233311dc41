# Gateways' keys, and bindings

**The problem.** A gateway speaks for thousands of vehicles. It must speak for no others, and a node must not pay a check of a signature for each new name.

| design | why not |
| --- | --- |
| the gateway holds each vehicle's own key | Revoking it means rekeying every vehicle |
| one key, and a certificate for each vehicle | Taking one vehicle away needs a list in the cluster file anyway, and each certificate is checked at each node |
| **one key and one certificate, with the vehicles listed in the cluster file** | Chosen |

Only the last was built. A node makes one key agreement for a gateway, whatever its senders: 5,000 new names cost one in tests/roster. With 10,000 vehicles, their enrolments and the acts for both, the cluster file is 1.7 MB.
Each sender's keys are derived from the gateway's, since one pair would pass 2^32 random nonces in about a day at 40,000 messages a second.

**Groups.** A fleet's gateway could have given its group only to what it carries. A vehicle would then be of two groups, by the way that it came. So `gateways add` enrols them in it.
A whole city as one group catches no liar, so `add` says what it has done, and a second `add` keeps `--independent` without being told.

**Bindings** are in SQLite, which the store already needs, under a primary key. On a busy machine, binding 1,000,000 took 5.0 s and 562 MB, and 200,000 more took 1.6 s. The ledger was then 43 MB, the gateway's file 29 MB,
and the cluster file 132 bytes larger. A restored ledger would forget that a pseudonym was used, so the cluster file has the count of its entries, and an older copy is refused.

**Left open.** Each independent vehicle behind a gateway votes on the time with that gateway's stamp, if its own date is within half a second before it. Counting a gateway as one vote would leave a city
with one gateway unable to correct a node's clock, which takes three.

**The pilot's load is not yet shown.** `bench/gateway/run` sent 639,779 messages in 16 s, on a machine whose load was 30 to 60 on 32 cores, with the gateway's cores shared. Unsigned, the gateway got 1.04 of its two cores, passed on 76%
and took 34 us for each. Signed, it got 1.69 of its four and passed on 0.6%, at about 79 us for each that it verified. That run says little, since the fleet itself was up to 4 s late. The same traffic with no gateway had a p99 of 468 ms to a node,
so no latency can be read from these.
