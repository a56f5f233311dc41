# VH7: a sender that is enrolled with `min_range_m` is flagged for the second half of its own list

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A list that may lack a part shows its objects and denies none, and honest vehicles are not flagged.

**How it showed.** An honest sender's lists take two unnumbered CPMs, 35 or 50 ms apart, and none is lost. With a `min_range_m` of 40 it was flagged twice within 3 s, for objects that each second part lists. With none, or with the parts together, it is not.

**Cause, from reading.** `deny_nothing` says so by a range of 0, and `reach_of` raises any range to the enrolled least. That is meant for a sender's claims, but this one is the gateway's. A long object's excuse travels the same way, which was not tried.

**Fix.** The gateway gives such a list neither range nor field. No declared ground comes to that, since one that is blind everywhere has a field of 360 degrees. `reach_of` lets that alone stand against an enrolled range.

**Left.** A long object's excuse is still overruled. A sender with a least range now has the same excuses for split lists as any other (VF2).

**Tests.** `test_a_sender_with_a_least_range_is_not_judged_by_half_a_list` in tests/live/test_open_gateway_excuses.py, and `AnEnrolledRangeOverrulesADeclaredGroundButNotAGatewaysExcuse` in tests/sight/shadows_test.cpp.
