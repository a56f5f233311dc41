# VF6: a bus in SDSMs without details is a verified car, and an honest sender is flagged

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A field that is borne out is no guess, and honest vehicles are not flagged.

**How it showed.** Four honest senders leave out the optional `detObjOptData`, so their SDSMs say only `vehicle` or `vru`. A bus of 12 m was published as a verified `car` whose class is borne out, though no sender gave one. The only witness of a person behind it was flagged for a phantom at 2.9 s. With the details, it is a bus and nobody is flagged.

**Cause, from reading.** `detection_of` in v2x/sdsm_report.cpp turns `vehicle` into `kCar`, and `vru` into `kPedestrian`, as if the sender had said so. The judge then gives the bus a car's shadow.

**Fix.** A vehicle with neither a class nor a size is `unknown`. The hider of one is still flagged, which a second test shows.

**Cost.** Cars in such SDSMs lose their class in scenes. A `vru` with no details stays a pedestrian, which is the safer guess.

**Test.** `test_a_bus_in_sdsms_without_details_is_no_car_and_frames_nobody` in tests/live/test_open_gateway_senders.py.
