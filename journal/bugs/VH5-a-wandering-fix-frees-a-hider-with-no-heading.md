# VH5: a standing hider with no heading goes free if its fix wanders

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and a hider is down-weighted within 3 s.

**How it showed.** VF14's hider describes its sensor once a second, as ETSI asks, and its fix wanders by 0.2 m. It was not flagged in 11 s. With 0.1 m that took 7.6 s. With an exact fix, a heading, or a description in each message, it takes 2.2 s.

**Cause, from reading.** `CpmReader::read_sensors` clears `has_not_turned_` at 0.5 m/s. `Motion` takes that speed from two fixes 0.4 s apart, so noise exceeds it, and `forget_bearings` leaves no ground until the next description.

**Fix.** A vehicle turns only as it goes. So the bearings hold until it is 1 m from where it described its sensors, whatever its speed seems to be. That also ends them for one that creeps at under 0.5 m/s, which kept them for ever.

**Left.** A fix that wanders by over 1 m between two descriptions still passes for a turn.

**Test.** `test_a_standing_hider_with_no_heading_and_a_wandering_fix_is_flagged` in tests/live/test_open_gateway_excuses.py.
