# G7b: after a takeover, the leading cars of a long queue lose their beliefs

Found by `test_random_faults_lose_nothing_that_should_carry_over`, on a busy machine.

**The promise.** A new leader inherits the beliefs in which objects exist.

**How it showed.** After an outage of 1.74 s the leading car of each lane was back at 0.5. The lanes had 17 cars, 6 m apart, and all the others kept their beliefs.

**Cause.** Where a clock is not confirmed, the first reports date the restored tracks. The search stopped at 192 pairings of a sighting and a track, which in such a queue covers only its rear half. Cars had joined the rear
during the outage, so moving every track back by a car fitted that half better. The leading cars, which would have shown the misfit, had no say. The log does not show the dating itself, but a unit test of this layout loses the same beliefs.

**Fix.** The same times are tried, and each is judged by up to 2,048 pairings.

**Cost.** Up to ten times the work, for the first three reports after such a takeover in dense traffic.

**Test.** `LongQueue.ItsLeadingCarsKeepTheirBeliefsWhenMoreJoinItInAnOutage`.
