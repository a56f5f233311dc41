# KA8: a gateway whose scenes are denied calls itself healthy

**Found** by a tester of gateways. No scene came in 15 s, and there was no trouble.

**Cause.** A broker says nothing of what it refuses at QoS 0.

**Fix.** Up to ten messages a second go at QoS 1, each topic in its turn, and a refusal makes the gateway unhealthy for 30 s. They expire after 1 s, so no broker keeps them. Reading scenes back was not built, since a gateway may rightly be allowed only to write them.

**Test.** `test_a_topic_that_the_broker_refuses_is_named_and_costs_no_other`.
