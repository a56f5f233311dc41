# What a stranger can cost a node

## The metrics port

cpp-httplib 0.11 ignores its limit on a chunked body, and gives each connection a thread. Against a node of our own:

| | cpp-httplib | Boost.Beast |
| --- | --- | --- |
| growth from a chunked POST of 100 MiB | 141 MB | none |
| `/health` behind 16 idle connections | 7.05 s | 5 ms |

Refusing chunked requests in a hook and adding threads would have left the header unbounded and moved the stall to a larger
number. Beast parses with limits and waits without a thread, and is header-only. The 129th connection closes the one that has
kept us waiting longest, since a cap that refuses newcomers is itself a way to block `/health`. The console uses the same server.

## False certificates

A failed check was charged to its address and port, and to one budget for all. So 500 ports of one address spent all of that,
and shut out three quarters of honest newcomers. Charging the address alone is the obvious cure, and we dropped it on paper:
vehicles share their carrier's NAT, so one forger would shut out all who share its address. Hashed buckets fail too, since 500
ports taint 12% of 4,096.

There are now three budgets, for clean addresses, clean ports of a failing address, and failing ports, in exact tables that the
budgets themselves bound. In the unit test, at 5,000 forgeries a second, every newcomer from another address gets in, and so does
every one behind the forger's address once its 500 ports have each failed, which takes 2.5 s. 

A forger that never reuses a port still delayed newcomers at its own address, and no budget by source can tell the two apart.
So the cluster file lists a 16-byte hash of each certificate issued, and a listed one needs neither a budget nor a check of its
signature. A copy of it, sent without its key, costs the one key agreement that its owner would have. Listing keys instead was
rejected on paper, since it would have let an altered certificate in. The budgets remain for certificates that no publication
has listed yet.
