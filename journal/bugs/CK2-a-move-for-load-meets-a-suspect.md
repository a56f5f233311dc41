# CK2: a move of leadership for load waits only 4 s for suspects

A known limit of the balancer, given a test in a review of the known issues. It is open.

**How it shows.** A full lane's region has three suspects, one after the other, for 2 s each. It is handed over while the third is being judged, which can delay that flag past 3 s.

**Cause.** The balancer knows only whether a region has any suspect, and waits for four intervals. With no such limit, liars that take turns could keep a lane full. In overload it does not wait at all.

**Test.** `Balancer.NoneOfSeveralSuspectsInARowMeetsAMove` is expected to fail. It shows the move, and not the late flag.
