# SG6: thinned senders behind a long tram get an honest vehicle flagged

Found by a tester of the round's fixes, on a node and a gateway. It takes no fault and no liar, and breaks promise 5. It is what the fix of VF5 left.

**How it showed.** A tram of 44 m stands between a person and three honest cars that send thinned CPMs, whose lengths end at 25.5 m. The one car on her side is flagged for a phantom.

**Control.** If the three send whole lists, or the tram is 24 m long, nobody is flagged.

**Cause,** from reading. `allow_for_longer_objects` takes the ground behind the tram from the one report that lists it. A thinned sender lists a standing tram once a second, so nine reports in ten declare that ground, and the node's shadow is the box's alone.

**Fix.** The gateway remembers such an object for 1.15 s, or until it is listed again.

**Test.** tests/live/test_open_thinned_trams.py.
