# GA15: one fleet's broker can speak for another's vehicles

**Found** by a tester of gateways. A broker that was read for `fleet-b/#` delivered on `fleet-a/bus`, and got that bus flagged.

**Cause.** Nothing held a message's topic against what its broker had been asked for.

**Fix.** A connection drops whatever none of its own filters matches, and says so in the log. Two brokers whose filters overlap can both speak there, as a redundant pair must.

**Test.** `test_a_broker_speaks_only_for_the_topics_that_it_is_read_for`.
