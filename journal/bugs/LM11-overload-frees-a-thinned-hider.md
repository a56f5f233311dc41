# LM11: a moderate overload delays the catch of a thinned hider

Found by a tester of 0.7.0.

**How it shows.** On 0.7.0, a node that was short of CPU answered a half to two thirds of a vehicle's reports. A hider with whole lists was caught within 3 s. One with a thinned list kept a trust of 0.7 or more for all of 25 s. On 0.8.0 it mostly has no weight, but is still caught late: in one run, with 59% answered, it had weight in a fifth of its scenes and was down-weighted only after 21 s.

**Cause, as read.** Each dropped report renews `after_drop_` in intake/gaps.h, and an omission from a thinned list is excused while that is recent. It is the cost of [EC2](EC2-overload-flags-a-thinned-sender.md)'s fix.

**Not fixed,** though it does less harm.

**Test.** No test yet. It takes a running node that is overloaded.
