# VC7: an honest SDSM sender that waits in a left turn is held

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** Honest vehicles are not flagged.

**How it showed.** A car with an enrolled `fov` of 60 slows to 3 m/s, turns 45 degrees to the left, and waits. The gateway gives it a heading that is 17 to 43 degrees behind for as long as it stands. It was held for a car that is 45 degrees off its true heading in 2 runs of 4, by the phase of its messages. After a turn of 28 degrees it was flagged for a truck in every run. With a format that gives the heading it is not. A lone sender has that wrong heading in the scenes.

**Cause, from reading.** `Motion::follow_heading` takes the chord of the last whole step of 3 m. The report then gives that guess as exact, with the whole enrolled `fov` about it.

**Fix.** A heading from places is taken to lag by up to twice its angle to the latest movement, and the field is narrowed by that on each side.

**Cost.** A sender that stops in a sharp turn answers for little or nothing until it drives on. The heading in the scenes still lags.

**Test.** `test_an_sdsm_sender_that_waits_in_a_left_turn_is_not_flagged` in tests/live/test_open_gateway_lists.py.

What is left has an expected failure: tests/live/test_open_converted_hiders.py.
