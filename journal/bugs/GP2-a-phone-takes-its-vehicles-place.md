# GP2: a phone takes the place of the vehicle that it is in

Found by a tester of 0.8.0's clients and connectors.

**Promise.** An object is never silently dropped.

**How it showed.** A bound phone sends VAMs, and a second later the bound bus that it is in begins to send CAMs, with its centre 0.6 m from the phone. Nobody else sees them. They drive at 8 m/s, and all 55 unmarked scenes have one pedestrian and no bus.
A car goes the same way, and so does a bus that sends lists. The bus is shown if it was on the air first, if a witness lists it, or if the two are 1.3 m apart.

**Cause, from reading.** The bus's own body is matched to the phone's track whatever their classes and sizes. `Tracker::take_spot` leaves the spot to the first claimant, so the bus is displaced and shapes nothing.

**Not fixed.**

**Test.** `test_a_bus_is_shown_though_its_drivers_phone_was_on_the_air_before_it` in tests/live/test_open_positions_and_ground.py, expected to fail.
