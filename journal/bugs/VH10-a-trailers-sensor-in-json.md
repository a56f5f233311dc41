# VH10: in Orange's JSON, a trailer's sensor is taken for the tractor's

A tester of the clients and connectors saw it in the code, after 0.6.0. It is what was left of VF10.

**How it showed.** A sender describes one sensor by `radial_shapes` with a `ref_point_id` of 1. It was flagged for lacking a truck that lies in that shape only if the shape is laid from the tractor.

**Cause.** The reader of JSON skipped `ref_point_id`, so the rule for a sensor on a trailer never applied.

**Fix.** It is read. A message that lacks it is still taken, as the vehicle's own.

**Test.** `test_a_sender_of_json_answers_for_no_sensor_on_its_trailer` in tests/live/test_gateway_near_ground.py.
