# J59: a roadside sensor is flagged for its blind circle

Found by a tester of 0.4.0.

**How it showed.** A car stopped within 8 m of the pole's foot.

**Cause.** A sender answered for everything from 1 m out.

**Fix.** A sensor that is enrolled as roadside may have a blind circle of twice its height, up to 16 m. It answers for places inside that once it has listed a
confirmed object standing as near, for a few seconds. A truck there shows nothing about lower things.

The cost is that a pole which has never listed anything near its foot can hide what stands there. The object stays on its other witnesses' word.

**Test.** `test_a_car_that_stops_under_a_pole` and `test_a_pole_answers_for_a_truck_that_it_has_seen_stand_at_its_foot` in `tests/live/test_sight.py`.
