# GA6: one scene over a broker's limit silences the others

**Found** by a tester of gateways. Other segments got 32 to 50 scenes of 250, and the gateway called itself healthy.

**Cause.** The library's refusal of that one message ended the session.

**Fix.** Only that message is dropped, and the gateway is unhealthy for 30 s, naming the topic.

**Test.** `test_a_topic_that_the_broker_refuses_is_named_and_costs_no_other`.
