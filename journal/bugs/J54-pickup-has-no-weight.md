# J54: a pick-up that others call a truck has no weight

Found by a tester of 0.4.0.

**How it showed.** Its trust was `null` for good in a quiet street.

**Cause, from reading.** A low truck's size is replaced by a usual one, which is then long enough to count as another vehicle over its sensor.

**Fix.** Its own body covers its sensor only if two witnesses give that over twice its length, and a low box keeps its length for this.

**Test.** `test_a_pickup_that_others_call_a_truck` in `tests/live/test_honest_senders.py`.
