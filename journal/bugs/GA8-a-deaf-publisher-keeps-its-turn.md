# GA8: a publisher that loses its input silences vehicles' topics

**Found** by a tester of gateways. No scene came in 5 s, and both gateways were healthy.

**Cause.** Its beat counted roads, whether or not it knew of a vehicle on them.

**Fix.** The beat counts those vehicles too, so the gateway that hears more takes over.

**Test.** `test_a_vehicles_topic_passes_to_the_gateway_that_hears_it`.
