# VF9: a slow unbound sender's moving car is missing from four scenes in ten

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** What an unbound sender lists is shown, or scenes are marked truncated.

**How it showed.** An unbound sender lists a car at 14 m/s in each of its SDSMs, once a second. The car was in six scenes of each ten, and the other four were not marked. If the sender is bound, or sends at 2 Hz, it is in all. A bound sender of CPMs goes the same way while it warms up, which was not tried.

**Cause, from reading.** `Rumours::Rumour::has_lapsed` ends a rumour 0.3 s after it has gone 4 m, as a thinned list at 10 Hz would have given it again by then. It does not ask whether the sender has sent anything since.

**Fix.** The 4 m count only up to its sender's latest list. With no later list, it lasts 1.3 s as a standing object does.

**Test.** `test_a_moving_car_of_a_slow_unbound_sender_stays_in_the_scene` in tests/live/test_open_gateway_senders.py, and `UnboundSenders.AMovingCarStaysUntilASlowSendersNextList`.
