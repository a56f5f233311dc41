# VF10: a `cpm-cdd211` sender's radialShapes are mirrored, and it is flagged for what it can't see

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and honest vehicles are not flagged.

**How it showed.** An honest car faces east, and describes its camera of 120 degrees by `radialShapes`. The gateway took that ground to lie to the north, and the car was flagged for hiding a truck there, outside its view. With the same view as a `radial` it is not. The messages were encoded from ETSI's modules.

**Cause, from reading.** In the dictionary 2.1.1, `RadialShape` has `Wgs84AngleValue`s, but `RadialShapeDetails` has `CartesianAngleValue`s, which count anticlockwise from the x axis. `Outlook::sector_of` reads both by `heading_at`, as bearings. `Radials::reference_point`, which names a trailer, is ignored too.

**Fix.** The angles of `radialShapes` count from east in both dictionaries. Orange's are turned as they are read, and so stay bearings. A sensor on a trailer adds no ground.

**Test.** `test_a_sender_of_radial_shapes_is_not_flagged_for_a_truck_outside_them` in tests/live/test_open_gateway_forms.py.
